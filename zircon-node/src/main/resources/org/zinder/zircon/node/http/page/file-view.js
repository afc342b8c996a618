// One file: its heading, the viewer for its media type, and the progress of its transfer.

import { requestJson, sleep } from "./api.js";
import { createElement, createNotice, formatBytes } from "./dom.js";
import { showHtml } from "./html-viewer.js";
import { showMedia } from "./media-viewer.js";
import { showPdf } from "./pdf-viewer.js";
import { showText } from "./text-viewer.js";

const PROGRESS_INTERVAL_MILLIS = 500;
const RATE_SAMPLE_COUNT = 6;

/** `file` is a ticket. `openPath(path)` navigates within its collection. `signal` ends all of the view's requests. */
export function createFileView(file, openPath, signal) {
  const viewer = createElement("div", { className: "viewer" });
  const playerHelp = createPlayerHelp(file);
  const actions = createElement("div", { className: "actions" });
  const showFile = selectViewer(file.mediaType);
  if (showFile === showMedia) {
    const toggleHelp = () => (playerHelp.hidden = !playerHelp.hidden);
    actions.append(createElement("button", { onclick: toggleHelp }, "Use another player"));
  }
  actions.append(createElement("a", { className: "button", href: file.url, download: "" }, "Save"));
  const title = createElement("div", {},
    createElement("h1", { dir: "auto" }, file.name),
    createElement("div", { className: "muted" }, `${formatBytes(file.sizeBytes)} · ${file.mediaType}`));
  if (file.path !== "") {
    const parent = file.path.split("/").slice(0, -1).join("/");
    title.prepend(createElement("button", { className: "plain", onclick: () => openPath(parent) }, "‹ Collection"));
  }
  const reportError = (error) => viewer.append(createNotice("error", error.message));
  showFile(viewer, file, { openPath, reportError, signal }).catch(reportError);
  return createElement("div", { className: "card" },
    createElement("div", { className: "heading" }, title, actions), playerHelp, viewer, createProgress(file, signal));
}

function selectViewer(mediaType) {
  if (/^(video|audio)\//.test(mediaType)) return showMedia;
  if (/^image\//.test(mediaType)) return showImage;
  if (/^(text\/html|application\/xhtml\+xml)/.test(mediaType)) return showHtml;
  if (/^application\/pdf/.test(mediaType)) return showPdf;
  if (/^(text\/|application\/(json|xml|x-subrip))/.test(mediaType)) return showText;
  return async (viewer) => viewer.append(createNotice("",
    "This page cannot show this type of file. You can save it, but another program that opens it may contact the "
    + "internet and reveal what you read."));
}

/** An SVG file in an img element runs no script, loads nothing and has no working links. */
async function showImage(viewer, file, { reportError, signal }) {
  const image = createElement("img", { src: file.url, alt: file.name });
  image.onerror = () => {
    image.remove();
    reportError(new Error("The image could not be fetched, or this browser cannot decode it."));
  };
  signal.addEventListener("abort", () => image.removeAttribute("src"));
  viewer.append(image);
}

function createPlayerHelp(file) {
  return createElement("div", { className: "section", hidden: true },
    createElement("div", { className: "muted" },
      "This address plays only this file, only on this computer, and expires. The option stops a hostile file from "
      + "making the player contact another host."),
    createElement("pre", { className: "command" }, `mpv --access-references=no ${location.origin}${file.url}`));
}

function createProgress(file, signal) {
  const bar = createElement("progress", { max: Math.max(1, file.sizeBytes), value: 0, ariaLabel: "Fetched" });
  const label = createElement("div", { className: "muted", id: "progress" }, "Fetching…");
  const samples = [{ millis: performance.now(), sentBytes: 0 }];
  const updateProgress = async () => {
    const { sentBytes, error } = await requestJson(`/v1/tickets/${file.ticket}`, { signal });
    const millis = performance.now();
    const rate = (1000 * (sentBytes - samples[0].sentBytes)) / (millis - samples[0].millis);
    if (samples.push({ millis, sentBytes }) > RATE_SAMPLE_COUNT) samples.shift();
    // A player fetches some ranges twice, so the sum can exceed the size.
    const fetchedBytes = Math.min(sentBytes, file.sizeBytes);
    bar.value = fetchedBytes;
    label.className = error ? "notice error" : "muted";
    label.textContent = error ? `The transfer stopped: ${error}.` : `Fetched and verified ${formatBytes(fetchedBytes)} of ${formatBytes(file.sizeBytes)}`
      + (rate > 0 && fetchedBytes < file.sizeBytes ? ` · ${formatBytes(rate)}/s` : "");
  };
  (async () => {
    while (!signal.aborted) {
      await sleep(PROGRESS_INTERVAL_MILLIS);
      await updateProgress().catch((error) => (label.textContent = error.message));
    }
  })();
  return createElement("div", { className: "footer" }, bar, label);
}
