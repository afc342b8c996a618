// The sandboxed frame that shows sanitized documents.

import { DocumentCopier } from "./document-copier.js";
import { createElement } from "./dom.js";

/** The start of a long document is readable while the rest is still being laid out. */
const NODES_PER_PAINT = 2000;
const DIRECTION_SAMPLE_LENGTH = 20_000;
const RIGHT_TO_LEFT_LETTER = /[\p{sc=Arabic}\p{sc=Hebrew}\p{sc=Syriac}\p{sc=Thaana}\p{sc=Nko}\p{sc=Adlam}]/gu;
const ZOOM_FACTOR = 1.125;
const MIN_ZOOM = 0.6;
const MAX_ZOOM = 3;

export class DocumentFrame {
  #copyController = new AbortController();
  #zoom = 1;

  /** Appends an empty frame to `parent`, which must be in the page. */
  static async create(parent, title) {
    const element = createElement("iframe", { sandbox: "allow-same-origin", src: "/assets/frame.html", title });
    await new Promise((resolve) => {
      element.onload = resolve;
      parent.append(element);
    });
    return new DocumentFrame(element.contentDocument);
  }

  constructor(frameDocument) {
    this.document = frameDocument;
    this.scroller = frameDocument.scrollingElement;
  }

  /** Replaces the content. `options` are those of DocumentCopier. Throws an AbortError if a later call interrupts it. */
  async showDocument(source, options, viewSignal) {
    this.#copyController.abort();
    this.#copyController = new AbortController();
    const signal = AbortSignal.any([viewSignal, this.#copyController.signal]);
    this.#clearDocument();
    let nodeCount = 0;
    for (const _ of new DocumentCopier(this.document, options).copyDocument(source)) {
      if (++nodeCount % NODES_PER_PAINT !== 0) continue;
      if (nodeCount === NODES_PER_PAINT) this.#inferDirection();
      await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
      signal.throwIfAborted();
    }
    if (nodeCount < NODES_PER_PAINT) this.#inferDirection();
  }

  /** As in a browser, the empty fragment and `top` name the start of the document. */
  scrollToFragment(fragment) {
    const target = this.document.getElementById(fragment) ?? this.document.getElementsByName(fragment)[0];
    if (target) target.scrollIntoView();
    else if (/^(top)?$/i.test(fragment)) this.scroller.scrollTop = 0;
  }

  /** Scrolls to `state.scrollTop`, or else to `fragment`, and keeps `state.scrollTop` current from then on. */
  trackScrollPosition(state, fragment) {
    if (state.scrollTop !== undefined) this.scroller.scrollTop = state.scrollTop;
    else if (fragment) this.scrollToFragment(fragment);
    this.document.addEventListener("scroll", () => (state.scrollTop = this.scroller.scrollTop));
  }

  changeZoom(step) {
    const position = this.scroller.scrollTop / this.scroller.scrollHeight;
    this.#zoom = Math.min(Math.max(this.#zoom * ZOOM_FACTOR ** step, MIN_ZOOM), MAX_ZOOM);
    this.document.head.lastElementChild.textContent = `body { zoom: ${this.#zoom}; }`;
    this.scroller.scrollTop = position * this.scroller.scrollHeight;
  }

  #clearDocument() {
    this.document.body.replaceChildren();
    for (const element of [this.document.documentElement, this.document.body]) {
      for (const name of element.getAttributeNames()) element.removeAttribute(name);
      element.translate = false;
    }
  }

  /** Follows the majority of letters. `dir="auto"` follows the first, which is often in a Latin heading. */
  #inferDirection() {
    const { documentElement, body } = this.document;
    if (documentElement.dir || body.dir) return;
    const letters = body.innerText.slice(0, DIRECTION_SAMPLE_LENGTH).replace(/\P{L}/gu, "");
    const isRightToLeft = 2 * letters.replace(RIGHT_TO_LEFT_LETTER, "").length < letters.length;
    if (isRightToLeft) documentElement.dir = "rtl";
  }
}
