// Calls to the node.

import { acquireConnectionSlot } from "./connection-slots.js";
import { discardSession, getSession } from "./session-store.js";

const MAX_ATTEMPT_COUNT = 4;
const BATCH_INTERVAL_MILLIS = 300;

export const RETRY_MESSAGE = "The network has not answered yet. Trying again…";

/** `status` is the HTTP status, or 0 if the node did not answer. The message can be shown to the user. */
export class RequestError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Returns the metadata of a file or collection and a ticket URL, which needs no header and contains no link. */
export function createTicket(link, path, signal, onRetry) {
  return runInConnectionSlot(
    () => requestJson("/v1/tickets", { method: "POST", json: { link, path }, signal, onRetry }), signal);
}

async function runInConnectionSlot(task, signal) {
  const releaseSlot = await acquireConnectionSlot(signal);
  return task().finally(releaseSlot);
}

export async function requestJson(url, options) {
  return (await request(url, options)).json();
}

/** Passes the values of a response with one JSON value per line to `onBatch`, in batches while they arrive. */
export function readJsonLines(url, onBatch, signal, onRetry) {
  return runInConnectionSlot(async () => readBatches(await request(url, { signal, onRetry }), onBatch, signal), signal);
}

async function readBatches(response, onBatch, signal) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  let timer;
  const flushLines = () => {
    clearTimeout(timer);
    timer = null;
    const lines = text.split("\n");
    text = lines.pop();
    if (!signal.aborted) onBatch(lines.map((line) => JSON.parse(line)));
  };
  try {
    for (let part = await reader.read(); !part.done; part = await reader.read()) {
      text += part.value;
      timer ??= setTimeout(flushLines, timer === undefined ? 0 : BATCH_INTERVAL_MILLIS);
    }
  } finally {
    flushLines();
  }
}

/**
 * Retries 503 up to MAX_ATTEMPT_COUNT times, calling `onRetry` before each delay, and throws a RequestError. Other
 * options go to `fetch`.
 */
export async function request(url, { json, headers, onRetry, ...options } = {}) {
  for (let attempt = 1; ; attempt++) {
    const token = getSession()?.token;
    const response = await fetch(url, {
      // Requests without credentials have their own connection pool, so they do not queue behind stalled content.
      credentials: "omit",
      ...options,
      headers: { ...headers, Authorization: `Bearer ${token ?? ""}` },
      body: json && JSON.stringify(json),
    }).catch(() => {
      options.signal?.throwIfAborted();
      throw new RequestError(0, "No node answers at this page’s address. It has stopped, or has restarted on another "
        + "port. Run “zircon open” to continue.");
    });
    if (response.ok) return response;
    if (response.status === 401 && token === getSession()?.token) discardSession();
    if (response.status !== 503 || attempt === MAX_ATTEMPT_COUNT) {
      const { detail } = await response.json();
      throw new RequestError(response.status, `${detail[0].toUpperCase()}${detail.slice(1)}.`);
    }
    onRetry?.();
    await sleep(1000 * Number(response.headers.get("Retry-After")));
  }
}

export function sleep(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
