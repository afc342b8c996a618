// Shows UTF-8 text one range at a time, so that a large file opens as quickly as a small one.

import { request } from "./api.js";
import { createElement } from "./dom.js";

const RANGE_BYTES = 256 * 1024;

export async function showText(viewer, file, { reportError, signal }) {
  const text = createElement("pre", { className: "text", dir: "auto" });
  const moreButton = createElement("button", { hidden: true }, "Show more");
  const decoder = new TextDecoder();
  let offset = 0;
  const appendRange = async () => {
    moreButton.hidden = true;
    try {
      const headers = { Range: `bytes=${offset}-${offset + RANGE_BYTES - 1}` };
      const bytes = await (await request(file.url, { headers, signal })).arrayBuffer();
      offset += bytes.byteLength;
      text.append(decoder.decode(bytes, { stream: offset < file.sizeBytes }));
    } finally {
      moreButton.hidden = offset >= file.sizeBytes;
    }
  };
  moreButton.onclick = () => appendRange().catch(reportError);
  viewer.append(text, moreButton);
  if (file.sizeBytes > 0) await appendRange();
}
