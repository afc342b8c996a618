// One file: its heading, the viewer for its media type, and the progress of its transfer.

import { createButton, createElement, createNotice, formatBytes } from "./dom.js";
import { showEpub } from "./epub-viewer.js";
import { createHeading } from "./heading.js";
import { showHtml } from "./html-viewer.js";
import { showImage } from "./image-viewer.js";
import { showMedia } from "./media-viewer.js";
import { showPdf } from "./pdf-viewer.js";
import { createProgress } from "./progress.js";
import { showText } from "./text-viewer.js";

const VIEWERS_BY_MEDIA_TYPE = [
  [/^(video|audio)\//, showMedia],
  [/^image\//, showImage],
  [/^(text\/html|application\/xhtml\+xml)/, showHtml],
  [/^application\/pdf/, showPdf],
  [/^application\/epub\+zip/, showEpub],
  [/^(text\/|application\/(json|xml|x-subrip))/, showText],
  [/^/, showUnsupportedNotice],
];

/** Fills `card`. `file` is a ticket, and `context` is described in router.js. A viewer also gets `reportError`. */
export function showFile(card, file, context) {
  const [, showContent] = VIEWERS_BY_MEDIA_TYPE.find(([pattern]) => pattern.test(file.mediaType));
  const viewer = createElement("div", { className: "column viewer" });
  const playerHelp = createPlayerHelp(file);
  const heading = createHeading(file, context, {
    title: file.name,
    details: formatBytes(file.sizeBytes),
    actions: [
      createElement("a", { className: "button", href: file.url, download: "" }, "Save"),
      showContent === showMedia
        ? createButton("Use another player", () => playerHelp.toggleAttribute("hidden"))
        : createButton("Full screen", () => viewer.requestFullscreen(), { hidden: !document.fullscreenEnabled }),
    ],
  });
  const errorSlot = createElement("div");
  const reportError = (error) => error.name === "AbortError" || errorSlot.replaceChildren(createNotice("error",
    error.message, " ", createButton("Try again", context.reload, { className: "plain" })));
  card.append(heading, playerHelp, errorSlot, viewer, createProgress(file, context.signal));
  showContent(viewer, file, { ...context, reportError }).catch(reportError);
}

async function showUnsupportedNotice(viewer) {
  viewer.append(createNotice("", "This page cannot show this type of file. You can save it, but another program that "
    + "opens it may contact the internet and reveal what you read."));
}

function createPlayerHelp(file) {
  return createElement("div", { className: "section", hidden: true },
    createElement("div", { className: "muted" },
      "This address plays only this file, only on this computer, and expires. The option stops a hostile file from "
      + "making the player contact another host."),
    createElement("pre", { className: "command" },
      `echo ${location.origin}${file.url} | mpv --no-config --no-ytdl --playlist=- --access-references=no`));
}
