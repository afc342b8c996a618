// The entries of a directory that has no index. All of them are loaded, and the page filters them.

import { readJsonLines } from "./api.js";
import { formatBytes, formatCount } from "./dom.js";
import { sortEntries } from "./entry-list.js";
import { encodePath } from "./references.js";

/** Makes matching ignore case, accents and the Unicode normalization form. */
function foldText(text) {
  return text.normalize("NFKD").replace(/[\u0300-\u036f]/g, "").toLowerCase();
}

export class PackedListing {
  searchLabel = "Filter by name";
  #words = [];
  #files;
  #isLoading;
  #prefix;
  #view;

  /** `view` has `showEntries(entries, summary)` and `reportError(error)`. */
  constructor(directory, { cache, signal }, view) {
    this.#prefix = directory.path === "" ? "" : `${directory.path}/`;
    this.#view = view;
    this.#files = cache.files ?? [];
    this.#isLoading = cache.files === undefined;
    if (!this.#isLoading) return;
    readJsonLines(`/v1/files/${directory.id}/${encodePath(directory.path)}`, (lines) => this.#addFiles(lines), signal)
      .then(() => (cache.files = this.#files), view.reportError)
      .finally(() => {
        this.#isLoading = false;
        if (!signal.aborted) this.#refreshView();
      });
  }

  setQuery(query) {
    this.#words = foldText(query).split(/\s+/).filter(Boolean);
    this.#refreshView();
  }

  #addFiles(lines) {
    for (const { path, sizeBytes } of lines) {
      if (!path.endsWith("/")) this.#files.push({ path, sizeBytes, foldedPath: foldText(path) });
    }
    sortEntries(this.#files);
    this.#refreshView();
  }

  #refreshView() {
    const isFiltered = this.#words.length > 0;
    const matches = this.#files.filter(({ foldedPath }) => this.#words.every((word) => foldedPath.includes(word)));
    this.#view.showEntries(isFiltered ? matches : groupByDirectory(matches, this.#prefix), [
      formatCount(matches.length, isFiltered ? "matching file" : "file"),
      formatBytes(matches.reduce((sum, file) => sum + file.sizeBytes, 0)),
      ...(this.#isLoading ? ["loading…"] : []),
    ].join(" · "));
  }
}

/** Returns one entry for each subdirectory of `prefix`, followed by the files directly in it. */
function groupByDirectory(files, prefix) {
  const groups = Map.groupBy(files, ({ path }) => path.slice(0, path.indexOf("/", prefix.length) + 1));
  const directFiles = groups.get("") ?? [];
  groups.delete("");
  return [...groups].map(([path, members]) => ({ path, fileCount: members.length })).concat(directFiles);
}
