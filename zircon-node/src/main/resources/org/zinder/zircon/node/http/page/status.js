// The status page. The node words its own problems, so that `zircon status` and this page agree.

import { requestJson, sleep } from "./api.js";
import { createElement, createNotice, formatBytes, formatCount, formatDuration, updateChildren } from "./dom.js";
import { discardSession } from "./session-store.js";

const POLL_INTERVAL_MILLIS = 2000;
const POLL_TIMEOUT_MILLIS = 4000;

/** A browser also fails one request when the computer's network changes. */
const MAX_CONNECTION_FAILURE_COUNT = 2;

const HEADLINES = { ok: "Your node is working", warning: "Your node needs attention", error: "Your node has a problem" };
const REACHABILITY = {
  direct: ["Reachable", "Other nodes can connect to this one."],
  hole_punch: ["Behind a router", "Other nodes connect with the help of a peer."],
  disconnected: ["Not connected", "This node has no connection to any other."],
  none: ["Outbound only", "This node can read, but stores nothing for others."],
};

/**
 * Refreshes `section` and the navigation bar's `indicator` until `signal` aborts. Discards the session once the node has
 * stopped, because no sign-out at another port could clear this page then.
 */
export async function pollStatus(section, indicator, signal) {
  const showView = (health, view) => {
    if (signal.aborted) return;
    indicator.className = `dot ${health}`;
    updateChildren(section, view);
  };
  showView("", [createNotice("", "Asking the node…")]);
  let connectionFailureCount = 0;
  while (!signal.aborted) {
    const timeout = AbortSignal.timeout(POLL_TIMEOUT_MILLIS);
    try {
      const status = await requestJson("/v1/status", { signal: timeout });
      connectionFailureCount = 0;
      showView(getHealth(status), createStatusView(status));
    } catch (error) {
      connectionFailureCount = error.status === 0 ? connectionFailureCount + 1 : 0;
      if (connectionFailureCount === MAX_CONNECTION_FAILURE_COUNT && !signal.aborted) discardSession();
      showView("error", [createNotice("error", timeout.aborted
        ? "The node is not responding, so its state is unknown. If this lasts, restart it and run “zircon open”."
        : error.message)]);
    }
    await sleep(POLL_INTERVAL_MILLIS);
  }
}

function getHealth({ ready, problems }) {
  const severities = problems.map((problem) => problem.severity);
  if (severities.includes("error")) return "error";
  return ready && !severities.includes("warning") ? "ok" : "warning";
}

function createStatusView(status) {
  const health = getHealth(status);
  const headline = status.ready || health === "error" ? HEADLINES[health] : "Your node is not ready yet";
  const summary = createElement("div", { className: "card tile" },
    createElement("h1", {}, createElement("span", { className: `dot ${health}` }), headline),
    createElement("div", { className: "muted" },
      `Running as a ${status.role} for ${formatDuration(status.uptimeSeconds)}`));
  const notices = status.problems.map((problem) => createNotice(problem.severity, problem.message));
  const tiles = [...createNetworkTiles(status), ...(status.role === "reader" ? [] : createStorageTiles(status))];
  return [summary, ...notices, createElement("div", { className: "tiles" }, ...tiles)];
}

function createNetworkTiles({ networkSize, links, tunnelCount, reachability, bandwidth }) {
  const limit = bandwidth.uploadLimitBytesPerSecond;
  return [
    createTile("Network", links.total > 0 && networkSize > 0 ? `About ${formatCount(networkSize, "node")}` : "Unknown size",
      `${formatCount(links.total, "connection")} and ${formatCount(tunnelCount, "anonymous tunnel")} are open.`),
    createTile("Connectivity", ...REACHABILITY[links.total > 0 ? reachability : "disconnected"]),
    createTile("Upload", `${formatBytes(bandwidth.sentBytesPerSecond)}/s`,
      `${formatBytes(bandwidth.sentBytes)} since the start.`
      + (limit > 0 && Number.isSafeInteger(limit) ? ` The limit is ${formatBytes(limit)}/s.` : "")),
    createTile("Download", `${formatBytes(bandwidth.receivedBytesPerSecond)}/s`,
      `${formatBytes(bandwidth.receivedBytes)} since the start.`),
  ];
}

function createStorageTiles({ links, storage: { usedBytes, capacityBytes, chunkCount, repairBacklogCount, synced } }) {
  const storage = createTile("Storage", `${formatBytes(usedBytes)} of ${formatBytes(capacityBytes)}`,
    `${formatCount(chunkCount, "encrypted chunk")}.`);
  storage.append(createElement("progress", { max: Math.max(1, capacityBytes), value: usedBytes, ariaLabel: "Used" }));
  if (links.total === 0) return [storage, createTile("Repair", "Unknown", "This node cannot ask its neighbors.")];
  const repair = createTile("Repair", synced && repairBacklogCount === 0 ? "Up to date" : "Catching up",
    `${formatCount(repairBacklogCount, "chunk")} still to copy from neighbors.`);
  return [storage, repair];
}

function createTile(title, value, explanation) {
  return createElement("div", { className: "card tile" },
    createElement("h2", {}, title),
    createElement("strong", {}, value),
    createElement("div", { className: "muted" }, explanation));
}
