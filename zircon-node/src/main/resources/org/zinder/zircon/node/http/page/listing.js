// The entries of one directory, or the results of one search below it, while they arrive from the node.

import { readJsonLines } from "./api.js";
import { encodePath } from "./references.js";
import { foldText } from "./text-search.js";

/** Bounds the tab's memory and the traffic for one directory. A search reaches the entries beyond it. */
const MAX_CHILD_COUNT = 100_000;

const collator = new Intl.Collator(undefined, { numeric: true });

export class Listing {
  entries = [];
  /** "loading", "complete", "truncated" or "failed". */
  status = "loading";
  /** Why the status is "failed", or null if the load was aborted. */
  error = null;
  /** True from an attempt that the network did not answer until the first entries. */
  isRetrying = false;
  #limit;

  /** `search` is {words, limit}, or undefined for the directory's own entries. */
  constructor(directory, search) {
    const resource = `${directory.id}/${encodePath(directory.path)}`;
    this.#limit = search?.limit ?? MAX_CHILD_COUNT;
    this.url = search
      ? `/v1/searches/${resource}?q=${encodeURIComponent(search.words)}&limit=${this.#limit + 1}`
      : `/v1/listings/${resource}`;
  }

  /** Calls `onChange` after each change. `checkEdition(signal, onRetry)`, if given, must succeed first. */
  async load(onChange, signal, checkEdition) {
    const onRetry = () => {
      this.isRetrying = true;
      if (!signal.aborted) onChange();
    };
    const truncation = new AbortController();
    const addEntries = (lines) => {
      this.isRetrying = false;
      const freeCount = this.#limit - this.entries.length;
      this.entries = this.entries.concat(lines.slice(0, freeCount)).sort(compareEntries);
      if (lines.length > freeCount) truncation.abort();
      onChange();
    };
    let status = "failed";
    try {
      await checkEdition?.(signal, onRetry);
      await readJsonLines(this.url, addEntries, AbortSignal.any([signal, truncation.signal]), onRetry);
      status = "complete";
    } catch (error) {
      if (!truncation.signal.aborted && !signal.aborted) this.error = error;
    } finally {
      this.status = truncation.signal.aborted ? "truncated" : status;
      if (!signal.aborted) onChange();
    }
  }

  /** Returns the entries whose name, title or author contains each of the words in `text`. */
  filterEntries(text) {
    const words = foldText(text).split(" ").filter(Boolean);
    return this.entries.filter((entry) => words.every((word) => getFoldedLabel(entry).includes(word)));
  }
}

function getFoldedLabel(entry) {
  return (entry.foldedLabel ??= foldText([entry.path.split("/").findLast(Boolean), entry.title, entry.author].join(" ")));
}

/** Directories come first, and numbers sort by their value. */
function compareEntries(left, right) {
  return right.path.endsWith("/") - left.path.endsWith("/") || collator.compare(left.path, right.path);
}
