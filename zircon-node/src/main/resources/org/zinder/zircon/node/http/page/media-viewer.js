// Plays video and audio with the browser's own player, which seeks with Range requests.

import { sleep } from "./api.js";
import { createElement } from "./dom.js";

const MAX_RELOAD_COUNT = 3;
const RELOAD_DELAY_MILLIS = 2000;

export async function showMedia(viewer, file, { reportError, signal }) {
  const player = createElement(file.mediaType.startsWith("video/") ? "video" : "audio", {
    src: file.url, controls: true, autoplay: true, playsInline: true, disableRemotePlayback: true,
  });
  let reloadCount = 0;
  player.onplaying = () => (reloadCount = 0);
  // A browser abandons playback after a 503, so the player is reloaded at the same position.
  player.onerror = async () => {
    if (player.error.code === MediaError.MEDIA_ERR_DECODE || ++reloadCount > MAX_RELOAD_COUNT) {
      reportError(new Error("Playback failed: this browser cannot decode the file, or the network cannot supply it "
        + "now. Choose “Use another player”, or open the link again."));
      return;
    }
    const positionSeconds = player.currentTime;
    await sleep(RELOAD_DELAY_MILLIS);
    player.load();
    player.currentTime = positionSeconds;
  };
  // A detached player keeps downloading until its source is removed.
  signal.addEventListener("abort", () => {
    player.removeAttribute("src");
    player.load();
  });
  viewer.append(player);
}
