// Reads a ticket's bytes. A read outlasts any outage: it resumes at its offset until it completes or `signal` aborts.

import { request, sleep } from "./api.js";

const RETRY_DELAY_MILLIS = 1000;

/** Yields the bytes from `begin` up to, but not including, `end`. Throws only for a permanent failure, such as 404. */
export async function* streamRange(file, begin, end, signal) {
  for (let offset = begin; offset < end; ) {
    try {
      const headers = { Range: `bytes=${offset}-${end - 1}` };
      const reader = (await request(file.url, { headers, credentials: "same-origin", signal })).body.getReader();
      for (let part = await reader.read(); !part.done; part = await reader.read()) {
        offset += part.value.length;
        yield part.value;
      }
    } catch (error) {
      await waitBeforeRetry(error, signal);
    }
  }
}

/** Throws `error` if it is permanent. */
export async function waitBeforeRetry(error, signal) {
  signal.throwIfAborted();
  if (error.status >= 400 && error.status !== 503) throw error;
  await sleep(RETRY_DELAY_MILLIS);
}

export async function readRange(file, begin, end, signal) {
  const bytes = new Uint8Array(end - begin);
  let offset = 0;
  for await (const part of streamRange(file, begin, end, signal)) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}
