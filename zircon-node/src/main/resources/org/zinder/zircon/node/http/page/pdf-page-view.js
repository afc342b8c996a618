// A PDF's pages in PDF.js's scrolling viewer, without its forms, scripts, editor or outside links.

import {
  bindReadingKeys, createGroup, createIconButton, createToolbar, createZoomButtons, Outline, SearchBar,
} from "./controls.js";
import { createButton, createElement } from "./dom.js";

const ZOOM_FACTOR = 1.25;

export class PdfPageView {
  #scroller = createElement("div", { className: "pdf-scroller" }, createElement("div", { className: "pdfViewer" }));
  #pageInput = createElement("input", { id: "page-number", inputMode: "numeric", autocomplete: "off", ariaLabel: "Page" });
  #pageCount = createElement("span", { className: "muted" });
  #outline = new Outline();
  #searchBar = new SearchBar(({ query, isRepeat, step }) => this.#viewer.eventBus.dispatch("find", {
    type: isRepeat ? "again" : "", query, findPrevious: step < 0, highlightAll: true, matchDiacritics: false,
  }));
  #viewer;
  #context;

  constructor(parent, { library, components, switchToText }, context) {
    this.#context = context;
    this.element = parent.appendChild(createElement("div", { className: "column" }, createElement("div",
      { className: "document" }, this.#outline.panel, createElement("div", { className: "pdf" }, this.#scroller))));
    this.#viewer = createViewer(library, components, this.#scroller, context.signal);
    this.#addControls(switchToText);
    this.#addListeners(components.FindState);
  }

  get pdf() {
    return this.#viewer.pdfDocument;
  }

  get pageNumber() {
    return this.#context.state.pageNumber ?? 1;
  }

  /** Resolves once the first visible page is drawn. */
  async showDocument(pdf) {
    const { eventBus, linkService } = this.#viewer;
    const { pageNumber } = this;
    const waitForEvent = (name) => new Promise((resolve) => eventBus.on(name, resolve, { once: true }));
    this.#pageCount.textContent = `of ${pdf.numPages}`;
    this.#viewer.setDocument(pdf);
    linkService.setDocument(pdf);
    await Promise.race([waitForEvent("pagesinit"), this.#viewer.pagesPromise]);
    this.#viewer.currentScaleValue = "auto";
    this.showPage(pageNumber);
    await this.#viewer.onePageRendered;
    pdf.getOutline().then((entries) =>
      this.#outline.showEntries(entries ?? [], ({ dest }) => dest && linkService.goToDestination(dest)));
  }

  showPage(pageNumber) {
    this.#viewer.currentPageNumber = Math.min(Math.max(Math.trunc(pageNumber) || 1, 1), this.pdf.numPages);
    this.#pageInput.value = this.#viewer.currentPageNumber;
  }

  #addControls(switchToText) {
    const turnPage = (step) => this.showPage(this.pageNumber + step);
    const changeZoom = (step) => this.#viewer.updateScale({ scaleFactor: ZOOM_FACTOR ** step });
    this.#pageInput.onfocus = () => this.#pageInput.select();
    this.#pageInput.onchange = () => {
      this.showPage(Number(this.#pageInput.value) || this.pageNumber);
      this.#pageInput.blur();
    };
    this.element.prepend(createToolbar(
      this.#outline.button,
      createGroup(createIconButton("‹", "Previous page", () => turnPage(-1)), this.#pageInput, this.#pageCount,
        createIconButton("›", "Next page", () => turnPage(1))),
      createGroup(...createZoomButtons(changeZoom),
        createIconButton("↔", "Fit width", () => (this.#viewer.currentScaleValue = "page-width"))),
      createButton("Text view", switchToText),
      this.#searchBar.element));
    bindReadingKeys(this.element, this.#scroller, { turnPage, changeZoom, searchBar: this.#searchBar },
      this.#context.signal);
  }

  #addListeners(FindState) {
    const { eventBus } = this.#viewer;
    const { state, reportError, signal } = this.#context;
    eventBus.on("pagechanging", ({ pageNumber }) => (this.#pageInput.value = state.pageNumber = pageNumber));
    eventBus.on("pagerendered", ({ error, pageNumber }) =>
      error && reportError(new Error(`Page ${pageNumber} could not be drawn completely.`)));
    const showResult = ({ matchesCount }) => this.#searchBar.showResult(matchesCount.current, matchesCount.total);
    eventBus.on("updatefindmatchescount", (event) => event.matchesCount.total > 0 && showResult(event));
    eventBus.on("updatefindcontrolstate", (event) =>
      (event.state === FindState.NOT_FOUND || (event.state !== FindState.PENDING && event.matchesCount.total > 0))
      && showResult(event));
    const observer = new ResizeObserver(() => {
      const scale = this.#viewer.currentScaleValue;
      // Assigning a relative scale again computes it for the new width.
      if (this.#scroller.clientWidth > 0 && ["auto", "page-width"].includes(scale)) this.#viewer.currentScaleValue = scale;
    });
    observer.observe(this.#scroller, { box: "border-box" });
    signal.addEventListener("abort", () => this.#viewer.setDocument(null));
  }
}

function createViewer(library, components, container, abortSignal) {
  const eventBus = new components.EventBus();
  const linkService = Object.assign(new components.PDFLinkService({ eventBus, ignoreDestinationZoom: true }), {
    // An outside link gets no href, and an internal one no destination name that could reach the browser's history.
    addLinkAttributes: (anchor, url) => (anchor.title = `Disabled for your safety: ${url}`),
    getAnchorUrl: () => "",
  });
  const viewer = new components.PDFViewer({
    container,
    eventBus,
    linkService,
    abortSignal,
    findController: new components.PDFFindController({ eventBus, linkService, delay: 0 }),
    annotationMode: library.AnnotationMode.ENABLE,
    annotationEditorMode: library.AnnotationEditorType.DISABLE,
    enableAutoLinking: false,
    imageResourcesPath: "/assets/pdfjs/legacy/web/images/",
    removePageBorders: true,
  });
  linkService.setViewer(viewer);
  return viewer;
}
