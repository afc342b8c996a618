// The files inside an EPUB.

import { formatBytes } from "./dom.js";
import { findDeclaredEncoding } from "./markup-parser.js";
import { resolveReference } from "./references.js";
import { selectEncoding } from "./text-encoding.js";

/** Stops an entry that decompresses to more than the tab can hold. */
const MAX_ENTRY_BYTES = 32_000_000;
const STYLE_SHEET_URL = /url\(\s*["']?([^"'()]+)["']?\s*\)/g;

export class EpubArchive {
  #zip;

  static async open(bytes) {
    await import("/assets/jszip/dist/jszip.min.js");
    return new EpubArchive(await globalThis.JSZip.loadAsync(bytes).catch(() => {
      throw new Error("This book is damaged: it is not a complete ZIP archive.");
    }));
  }

  constructor(zip) {
    this.#zip = zip;
  }

  hasFile(path) {
    return this.#zip.file(path) !== null;
  }

  async readText(path) {
    const bytes = new Uint8Array(await (await this.#readBlob(path)).arrayBuffer());
    return new TextDecoder(selectEncoding(bytes, findDeclaredEncoding(bytes))).decode(bytes);
  }

  /** Replaces the references of the inert document `source` to images, style sheets and fonts by their content. */
  async embedResources(source, path) {
    const selectAll = (selector) => Document.prototype.querySelectorAll.call(source, selector);
    for (const image of selectAll("img[src]")) {
      image.setAttribute("src", await this.#createDataUrl(image.getAttribute("src"), path));
    }
    for (const image of selectAll("image[*|href]")) {
      const reference = [...image.attributes].find(({ localName }) => localName === "href");
      reference.value = await this.#createDataUrl(reference.value, path);
    }
    for (const style of selectAll("style")) style.textContent = await this.#embedStyleUrls(style.textContent, path);
    for (const link of selectAll("link[rel=stylesheet i][href]")) {
      const sheetPath = this.#findPath(link.getAttribute("href"), path);
      if (sheetPath === null) continue;
      const style = Document.prototype.createElement.call(source, "style");
      style.setAttribute("media", link.getAttribute("media") ?? "");
      style.textContent = await this.#embedStyleUrls(await this.readText(sheetPath), sheetPath);
      link.replaceWith(style);
    }
  }

  async #embedStyleUrls(sheet, basePath) {
    const urls = new Map();
    for (const [, reference] of sheet.matchAll(STYLE_SHEET_URL)) {
      if (!urls.has(reference)) urls.set(reference, await this.#createDataUrl(reference, basePath));
    }
    return sheet.replace(STYLE_SHEET_URL, (_, reference) => `url("${urls.get(reference)}")`);
  }

  /** Returns `reference` unchanged if it names no file of the book. */
  async #createDataUrl(reference, basePath) {
    const path = this.#findPath(reference, basePath);
    if (path === null) return reference;
    // Browsers identify raster images and fonts by their content, whatever the type says.
    const blob = await this.#readBlob(path, /\.svg$/i.test(path) ? "image/svg+xml" : "image/png");
    return new Promise((resolve) => {
      Object.assign(new FileReader(), { onload: ({ target }) => resolve(target.result) }).readAsDataURL(blob);
    });
  }

  #findPath(reference, basePath) {
    const target = resolveReference(reference, basePath);
    return target !== null && this.hasFile(target.path) ? target.path : null;
  }

  async #readBlob(path, type = "") {
    if (!this.hasFile(path)) throw new Error(`This book is damaged: it lacks its file “${path}”.`);
    const parts = [];
    let byteCount = 0;
    await new Promise((resolve, reject) => {
      const stream = this.#zip.file(path).internalStream("uint8array");
      stream.on("data", (part) => {
        parts.push(part);
        if ((byteCount += part.length) <= MAX_ENTRY_BYTES) return;
        stream.pause();
        reject(new Error(`The book’s file “${path}” is larger than ${formatBytes(MAX_ENTRY_BYTES)}.`));
      }).on("error", reject).on("end", resolve).resume();
    });
    return new Blob(parts, { type });
  }
}
