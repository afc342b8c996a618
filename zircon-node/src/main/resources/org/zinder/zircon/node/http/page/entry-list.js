// A scrolling list of a directory's entries. Rows wrap, so that the whole of a long name is visible. They exist as
// elements only in the blocks that have been near the viewport.
//
// An entry is a line of `GET /v1/listings`. A directory's path ends in a slash.

import { createElement, formatBytes, formatCount } from "./dom.js";

const ROWS_PER_BLOCK = 100;
const MIN_ROW_HEIGHT_PX = 44;

export class EntryList {
  element = createElement("div", { className: "scroller list" });
  #observer = new IntersectionObserver(
    (changes) => changes.filter((change) => change.isIntersecting).forEach(({ target }) => this.#fillBlock(target)),
    { root: this.element, rootMargin: "100% 0px" });
  #entries = [];
  #blocks = [];
  #prefixLength;
  #state;
  #openEntry;

  /** `state` keeps the scroll position and the focused row. */
  constructor(directoryPath, state, openEntry) {
    this.#prefixLength = directoryPath === "" ? 0 : directoryPath.length + 1;
    this.#state = state;
    this.#openEntry = openEntry;
    this.element.onscroll = () => this.#savePosition();
  }

  scrollToStart() {
    this.#state.position = this.#state.focusedPath = undefined;
    this.element.scrollTop = 0;
  }

  showEntries(entries) {
    this.#entries = entries;
    this.#observer.disconnect();
    this.#blocks = Array.from({ length: Math.ceil(this.#entries.length / ROWS_PER_BLOCK) }, (_, index) => {
      const block = createElement("div");
      block.style.minHeight = `${this.#listBlockEntries(index).length * MIN_ROW_HEIGHT_PX}px`;
      this.#observer.observe(block);
      return block;
    });
    this.element.replaceChildren(...this.#blocks);
    this.#restorePosition();
  }

  #savePosition() {
    const blockIndex = this.#blocks.findLastIndex((block) => block.offsetTop <= this.element.scrollTop);
    if (blockIndex < 0 || !this.element.isConnected) return;
    this.#state.position = { blockIndex, offset: this.element.scrollTop - this.#blocks[blockIndex].offsetTop };
  }

  #restorePosition() {
    const { blockIndex = 0, offset = 0 } = this.#state.position ?? {};
    const visibleBlocks = this.#blocks.slice(blockIndex, blockIndex + 2);
    visibleBlocks.forEach((block) => this.#fillBlock(block));
    if (visibleBlocks.length > 0) this.element.scrollTop = visibleBlocks[0].offsetTop + offset;
    if (document.activeElement !== document.body) return;
    visibleBlocks.flatMap((block) => [...block.children]).find((row) => row.value === this.#state.focusedPath)
      ?.focus({ preventScroll: true });
  }

  #listBlockEntries(index) {
    return this.#entries.slice(index * ROWS_PER_BLOCK, (index + 1) * ROWS_PER_BLOCK);
  }

  #fillBlock(block) {
    if (block.childElementCount > 0) return;
    block.append(...this.#listBlockEntries(this.#blocks.indexOf(block)).map((entry) => this.#createRow(entry)));
  }

  #createRow(entry) {
    const [, parent, name, directorySuffix] = /^(.*\/)?([^/]+)(\/?)$/s.exec(entry.path.slice(this.#prefixLength));
    const details = [entry.author, entry.year, entry.language, (parent ?? "") + (entry.title ? name : "")].filter(Boolean)
      .flatMap((text) => [" · ", createElement("bdi", {}, text)]).slice(1);
    const rememberFocus = () => (this.#state.focusedPath = entry.path);
    const onclick = () => {
      rememberFocus();
      this.#savePosition();
      this.#openEntry(entry);
    };
    return createElement("button", { className: "row", value: entry.path, onclick, onfocus: rememberFocus },
      createElement("span", { className: "kind" }, directorySuffix ? "dir" : (/\.(\w{1,4})$/.exec(name)?.[1] ?? "file")),
      createElement("span", { className: "name" },
        createElement("bdi", {}, entry.title ?? name), " ", createElement("span", { className: "muted" }, ...details)),
      createElement("span", { className: "muted" },
        directorySuffix ? formatCount(entry.fileCount, "file") : formatBytes(entry.sizeBytes)));
  }
}
