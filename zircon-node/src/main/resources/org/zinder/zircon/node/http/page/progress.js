// The progress of a file's transfer, as the node reports it for the file's ticket.

import { requestJson, sleep } from "./api.js";
import { createElement, formatBytes } from "./dom.js";

const POLL_INTERVAL_MILLIS = 500;
const RATE_SAMPLE_COUNT = 6;

export function createProgress(file, signal) {
  const bar = createElement("progress", { max: Math.max(1, file.sizeBytes), value: 0, ariaLabel: "Fetched" });
  const label = createElement("div", { className: "muted", id: "progress" }, "Fetching…");
  const samples = [{ millis: performance.now(), distinctBytes: 0 }];
  const updateProgress = async () => {
    const { distinctBytes, error } = await requestJson(`/v1/tickets/${file.ticket}`, { signal });
    const millis = performance.now();
    const rate = (1000 * (distinctBytes - samples[0].distinctBytes)) / (millis - samples[0].millis);
    if (samples.push({ millis, distinctBytes }) > RATE_SAMPLE_COUNT) samples.shift();
    bar.value = distinctBytes;
    label.classList.toggle("error", error !== null);
    const rateText = rate > 0 && distinctBytes < file.sizeBytes ? ` · ${formatBytes(rate)}/s` : "";
    label.textContent = error === null
      ? `Fetched and verified ${formatBytes(distinctBytes)} of ${formatBytes(file.sizeBytes)}${rateText}`
      : `The transfer was interrupted: ${error}.`;
  };
  (async () => {
    while (!signal.aborted) {
      await sleep(POLL_INTERVAL_MILLIS);
      await updateProgress().catch((error) => (label.textContent = error.message));
    }
  })();
  return createElement("div", { className: "footer" }, bar, label);
}
