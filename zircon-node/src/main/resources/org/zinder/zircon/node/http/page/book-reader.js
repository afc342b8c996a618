// Shows a reflowable book in the sandboxed frame, one section at a time.
//
// A book has `sections`, an `outline` and `resolveOutlineEntry(entry)`, which gives {path, fragment} or null. A section
// has a `path`, `loadDocument()`, which gives an inert document, and optionally `embedResources(document)`.

import { BookSearch } from "./book-search.js";
import { bindReadingKeys, createGroup, createIconButton, createToolbar, createZoomButtons, Outline } from "./controls.js";
import { DocumentFrame } from "./document-frame.js";
import { createElement } from "./dom.js";

export class BookReader {
  element = createElement("div", { className: "column book" });
  #position = createElement("output", { className: "muted position" });
  #sectionLoading = null;
  #book;
  #context;

  /** `context` is that of a viewer. Its `state` keeps the reading position. */
  constructor(book, context) {
    this.#book = book;
    this.#context = context;
  }

  get sectionIndex() {
    return this.#context.state.sectionIndex ?? 0;
  }

  /** `element` must be in the page. */
  async start(title) {
    const { state, reportError, signal } = this.#context;
    const outline = new Outline();
    const body = this.element.appendChild(createElement("div", { className: "document" }, outline.panel));
    this.frame = await DocumentFrame.create(body, title);
    const openEntry = async (entry) => this.showTarget(await this.#book.resolveOutlineEntry(entry));
    outline.showEntries(this.#book.outline, (entry) => openEntry(entry).catch(reportError));
    const turnPage = (step) => this.#turnSection(step);
    const changeZoom = (step) => this.frame.changeZoom(step);
    const searchBar = new BookSearch(this, this.#book.sections, this.#context).bar;
    body.before(createToolbar(
      outline.button,
      createGroup(createIconButton("‹", "Previous section", () => turnPage(-1)), this.#position,
        createIconButton("›", "Next section", () => turnPage(1))),
      createGroup(...createZoomButtons(changeZoom)),
      searchBar.element));
    bindReadingKeys(this.element, this.frame.scroller, { turnPage, changeZoom, searchBar }, signal);
    await this.loadSection(this.sectionIndex);
    this.frame.trackScrollPosition(state);
  }

  /** Ignores a target that is in no section. */
  async showTarget(target) {
    const index = this.#book.sections.findIndex(({ path }) => path === target?.path);
    if (index < 0) return;
    await this.loadSection(index);
    this.frame.scrollToFragment(target.fragment);
  }

  /** Resolves once the frame holds the whole section. Throws an AbortError if another section is requested first. */
  loadSection(index) {
    if (this.#sectionLoading === null || index !== this.sectionIndex) {
      this.#context.state.sectionIndex = index;
      this.#sectionLoading = this.#copySection(index);
    }
    return this.#sectionLoading;
  }

  #turnSection(step) {
    const index = this.sectionIndex + step;
    if (index in this.#book.sections) this.loadSection(index).catch(this.#context.reportError);
  }

  async #copySection(index) {
    const { navigate, reportError, signal } = this.#context;
    const { sections } = this.#book;
    const source = await sections[index].loadDocument();
    await sections[index].embedResources?.(source);
    if (index !== this.sectionIndex) throw new DOMException("Another section was requested", "AbortError");
    const followLink = (target) =>
      (target.link ? navigate({ ...target, prefersIndexPage: true }) : this.showTarget(target).catch(reportError));
    this.#position.value = `${index + 1} of ${sections.length}`;
    this.frame.scroller.scrollTop = 0;
    await this.frame.showDocument(source, { path: sections[index].path, followLink }, signal);
    const nextButton = createElement("button", { className: "zircon-section-end", hidden: index === sections.length - 1 },
      "Next section");
    this.frame.document.body.appendChild(nextButton).addEventListener("click", () => this.#turnSection(1));
  }
}
