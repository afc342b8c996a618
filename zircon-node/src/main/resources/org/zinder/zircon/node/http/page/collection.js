// Lists and filters a collection while its entries stream in. Only the visible rows exist as elements.

import { request, sleep } from "./api.js";
import { createElement, createNotice, formatBytes, formatCount } from "./dom.js";

const ROW_HEIGHT_PX = 44;
const EXTRA_ROW_COUNT = 10;
/** Browsers cap an element's height at about 17 million pixels. The filter reaches the rows beyond. */
const MAX_ROW_COUNT = 300_000;
const RENEW_INTERVAL_MILLIS = 5000;
const REFRESH_INTERVAL_MILLIS = 300;

/** Makes matching ignore case, accents and the Unicode normalization form. */
function foldText(text) {
  return text.normalize("NFKD").replace(/[\u0300-\u036f]/g, "").toLowerCase();
}

export class Collection {
  #controller = new AbortController();
  #entries = [];
  #rows = [];
  #directory = "";
  #scrollTop = 0;
  #firstRenderedIndex = -1;
  #loading = true;
  #failed = false;
  #root;
  #openPath;

  #summary = createElement("div", { className: "muted", id: "collection-summary" });
  #breadcrumbs = createElement("div", { className: "breadcrumbs" });
  #filter = createElement("input", {
    id: "filter", type: "search", placeholder: "Filter by name", ariaLabel: "Filter by name",
    autocomplete: "off", spellcheck: false,
  });
  #rowContainer = createElement("div");
  #list = createElement("div", { className: "list" }, this.#rowContainer);
  #controls = createElement("div", { className: "section" }, this.#filter, this.#breadcrumbs);
  #element;

  /** `root` is the ticket of a directory. `openPath(path)` navigates to a file or subdirectory. */
  constructor(root, openPath) {
    this.link = root.link;
    this.#root = root;
    this.#openPath = openPath;
    const title = createElement("div", {}, createElement("h1", { dir: "auto" }, root.name), this.#summary);
    this.#element = createElement("div", { className: "card" },
      createElement("div", { className: "heading" }, title), this.#controls, this.#list);
    this.#filter.oninput = () => this.#resetList();
    this.#list.onscroll = () => {
      this.#scrollTop = this.#list.scrollTop;
      this.#renderRows();
    };
    this.#renewTicket();
    this.#loadEntries().catch(() => {
      this.#failed = true;
      this.#controls.append(createNotice("error", "The list is incomplete. Open the link again to retry."));
    }).finally(() => {
      this.#loading = false;
      this.#refreshList();
    });
  }

  /** While its ticket is in use the node keeps the manifest, which saves two or three fetches for each opened file. */
  async #renewTicket() {
    const { signal } = this.#controller;
    while (!signal.aborted) {
      await sleep(RENEW_INTERVAL_MILLIS);
      await request(`/v1/tickets/${this.#root.ticket}`, { signal }).catch(() => {});
    }
  }

  close() {
    this.#controller.abort();
  }

  hasDirectory(path) {
    const prefix = `${path}/`;
    return !this.#failed && (path === "" || this.#entries.some((entry) => entry.path.startsWith(prefix)));
  }

  showDirectory(path) {
    if (path !== this.#directory) {
      this.#directory = path;
      this.#filter.value = "";
      this.#resetList();
    }
    const names = path === "" ? [] : path.split("/");
    this.#breadcrumbs.hidden = path === "";
    this.#breadcrumbs.replaceChildren(...["All files", ...names].map((name, depth) => createElement("span", {},
      createElement("button", { className: "plain", onclick: () => this.#openPath(names.slice(0, depth).join("/")) },
        name))));
    return this.#element;
  }

  /** A detached element loses its scroll offset. */
  restoreScroll() {
    this.#list.scrollTop = this.#scrollTop;
  }

  async #loadEntries() {
    this.#refreshList();
    const response = await request(`/v1/files/${this.#root.id}`, { signal: this.#controller.signal });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    let refreshMillis = -Infinity;
    for (let part = await reader.read(); !part.done; part = await reader.read()) {
      const lines = (partialLine + part.value).split("\n");
      partialLine = lines.pop();
      for (const line of lines) {
        const { path, sizeBytes } = JSON.parse(line);
        const isEmptyDirectory = path.endsWith("/");
        if (!isEmptyDirectory) this.#entries.push({ path, sizeBytes, foldedPath: foldText(path) });
      }
      if (performance.now() - refreshMillis > REFRESH_INTERVAL_MILLIS) {
        this.#refreshList();
        refreshMillis = performance.now();
      }
    }
  }

  #resetList() {
    this.#scrollTop = 0;
    this.restoreScroll();
    this.#refreshList();
  }

  #refreshList() {
    const prefix = this.#directory === "" ? "" : `${this.#directory}/`;
    const words = foldText(this.#filter.value).split(/\s+/).filter(Boolean);
    const matches = this.#entries.filter(
      (entry) => entry.path.startsWith(prefix) && words.every((word) => entry.foldedPath.includes(word)));
    this.#rows = words.length > 0 ? matches : groupByDirectory(matches, prefix);
    const totalBytes = matches.reduce((sum, entry) => sum + entry.sizeBytes, 0);
    this.#summary.textContent = [
      formatCount(matches.length, words.length > 0 ? "matching file" : "file"),
      formatBytes(totalBytes),
      this.#loading && "loading…",
      this.#rows.length > MAX_ROW_COUNT && `showing the first ${formatCount(MAX_ROW_COUNT, "row")}`,
    ].filter(Boolean).join(" · ");
    this.#firstRenderedIndex = -1;
    this.#renderRows();
  }

  #renderRows() {
    const first = Math.max(0, Math.floor(this.#scrollTop / ROW_HEIGHT_PX) - EXTRA_ROW_COUNT);
    if (first === this.#firstRenderedIndex) return;
    this.#firstRenderedIndex = first;
    const rowCount = Math.min(this.#rows.length, MAX_ROW_COUNT);
    const end = Math.min(rowCount, first + Math.ceil(innerHeight / ROW_HEIGHT_PX) + 2 * EXTRA_ROW_COUNT);
    const focusedPath = this.#rowContainer.contains(document.activeElement) && document.activeElement.value;
    const elements = this.#rows.slice(first, end).map((row) => this.#createRow(row));
    this.#rowContainer.style.height = `${rowCount * ROW_HEIGHT_PX}px`;
    this.#rowContainer.style.paddingTop = `${first * ROW_HEIGHT_PX}px`;
    this.#rowContainer.replaceChildren(...elements);
    elements.find((element) => element.value === focusedPath)?.focus({ preventScroll: true });
  }

  #createRow({ path, sizeBytes, fileCount }) {
    const nameIndex = path.lastIndexOf("/") + 1;
    const parent = path.slice(this.#directory === "" ? 0 : this.#directory.length + 1, nameIndex);
    const label = createElement("span", { className: "name" },
      createElement("bdi", {}, path.slice(nameIndex)), createElement("bdi", { className: "muted", dir: "ltr" }, parent));
    const kind = fileCount ? "dir" : (/\.(\w{1,4})$/.exec(path)?.[1] ?? "file");
    const details = fileCount ? formatCount(fileCount, "file") : formatBytes(sizeBytes);
    return createElement("button", { className: "row", value: path, title: path, onclick: () => this.#openPath(path) },
      createElement("span", { className: "kind" }, kind),
      label,
      createElement("span", { className: "muted" }, details));
  }
}

/** Returns one row for each subdirectory of `prefix`, followed by the files directly in it. */
function groupByDirectory(entries, prefix) {
  const directories = new Map();
  const files = [];
  for (const entry of entries) {
    const separatorIndex = entry.path.indexOf("/", prefix.length);
    if (separatorIndex < 0) {
      files.push(entry);
      continue;
    }
    const path = entry.path.slice(0, separatorIndex);
    if (!directories.has(path)) directories.set(path, { path, fileCount: 0 });
    directories.get(path).fileCount++;
  }
  return [...directories.values(), ...files];
}
