// Plays video and audio with the browser's own player, which seeks with Range requests.

import { sleep } from "./api.js";
import { createElement, createNotice } from "./dom.js";

const MAX_RELOAD_COUNT = 3;
const RELOAD_DELAY_MILLIS = 2000;
const TRACK_CHECK_SECONDS = 0.5;

export async function showMedia(viewer, file, { state, reportError, signal }) {
  const player = createElement(file.mediaType.startsWith("video/") ? "video" : "audio", {
    src: file.url, controls: true, autoplay: true, playsInline: true, disableRemotePlayback: true,
  });
  player.currentTime = state.positionSeconds ?? 0;
  let reloadCount = 0;
  player.onplaying = () => (reloadCount = 0);
  // A browser abandons playback after a 503, so the player is reloaded at the same position.
  player.onerror = async () => {
    if (player.error.code === MediaError.MEDIA_ERR_DECODE || ++reloadCount > MAX_RELOAD_COUNT) {
      reportError(new Error("Playback failed: this browser cannot decode the file, or the network cannot supply it "
        + "now. “Use another player” may help."));
      return;
    }
    const positionSeconds = player.currentTime;
    await sleep(RELOAD_DELAY_MILLIS);
    if (signal.aborted) return;
    player.load();
    player.currentTime = positionSeconds;
  };
  // A detached player keeps downloading until its source is removed.
  signal.addEventListener("abort", () => {
    state.positionSeconds = player.ended ? 0 : player.currentTime;
    player.removeAttribute("src");
    player.load();
  });
  viewer.append(player);
  if (player.localName === "video") viewer.prepend(createTrackNotice(player));
}

/** A browser plays the tracks that it can decode, and does not tell whether the file has others. */
function createTrackNotice(player) {
  const notice = Object.assign(createNotice("warning"), { hidden: true });
  player.ontimeupdate = () => {
    if (player.currentTime < TRACK_CHECK_SECONDS || player.readyState < player.HAVE_CURRENT_DATA) return;
    const hasSound = player.mozHasAudio ?? player.webkitAudioDecodedByteCount !== 0;
    const isComplete = player.videoWidth > 0 && hasSound;
    if (notice.hidden === isComplete) return;
    notice.hidden = isComplete;
    notice.textContent = `This video plays without ${hasSound ? "a picture" : "sound"}. Either it has none, or this `
      + "browser cannot decode it: try “Use another player”.";
  };
  return notice;
}
