// Draws PDF pages on a canvas with PDF.js. The browser's own viewer is not used, because it follows a document's links
// and submits its forms whatever the Content Security Policy says. A canvas has no links, forms or scripts.

import { createElement } from "./dom.js";

const LIBRARY_URL = "/assets/pdfjs";
const RANGE_BYTES = 512 * 1024;
const MIN_PAGE_WIDTH_PX = 640;
const MAX_CANVAS_PIXELS = 16_000_000;

export async function showPdf(viewer, file, { reportError, signal }) {
  const library = await import(`${LIBRARY_URL}/legacy/build/pdf.min.mjs`);
  signal.throwIfAborted();
  library.GlobalWorkerOptions.workerSrc = `${LIBRARY_URL}/legacy/build/pdf.worker.min.mjs`;
  const loading = library.getDocument({
    url: file.url,
    rangeChunkSize: RANGE_BYTES,
    isEvalSupported: false,
    cMapUrl: `${LIBRARY_URL}/cmaps/`,
    iccUrl: `${LIBRARY_URL}/iccs/`,
    standardFontDataUrl: `${LIBRARY_URL}/standard_fonts/`,
    wasmUrl: `${LIBRARY_URL}/wasm/`,
  });
  signal.addEventListener("abort", () => loading.destroy());
  const pdf = await loading.promise;

  const pageInput = createElement("input", { type: "number", min: 1, max: pdf.numPages, ariaLabel: "Page" });
  const pageContainer = createElement("div");
  let currentNumber = 0;
  const showPage = async (requestedNumber) => {
    const number = Math.min(Math.max(Math.trunc(requestedNumber) || 1, 1), pdf.numPages);
    pageInput.value = currentNumber = number;
    const widthPixels = Math.max(viewer.clientWidth, MIN_PAGE_WIDTH_PX) * devicePixelRatio;
    const page = await renderPage(library, await pdf.getPage(number), widthPixels);
    if (number === currentNumber) pageContainer.replaceChildren(page);
  };
  const createStepButton = (label, step) =>
    createElement("button", { onclick: () => showPage(currentNumber + step).catch(reportError) }, label);
  pageInput.onchange = () => showPage(pageInput.valueAsNumber).catch(reportError);
  viewer.append(
    createElement("div", { className: "pager" },
      createStepButton("Previous", -1), pageInput, `of ${pdf.numPages}`, createStepButton("Next", 1)),
    pageContainer);
  await showPage(1);
}

/** Returns the page's canvas under a layer of transparent text, which makes the text selectable. */
async function renderPage(library, page, widthPixels) {
  const { width, height } = page.getViewport({ scale: 1 });
  const scale = Math.min(widthPixels / width, Math.sqrt(MAX_CANVAS_PIXELS / (width * height)));
  const viewport = page.getViewport({ scale });
  const canvas = createElement("canvas", { width: viewport.width, height: viewport.height });
  const container = createElement("div", { className: "text-layer" });
  const updateTextScale = () => container.style.setProperty("--total-scale-factor", canvas.clientWidth / width);
  new ResizeObserver(updateTextScale).observe(canvas);
  const textLayer = new library.TextLayer({ textContentSource: page.streamTextContent(), container, viewport });
  await Promise.all([page.render({ canvas, viewport }).promise, textLayer.render()]);
  page.cleanup();
  return createElement("div", { className: "pdf-page" }, canvas, container);
}
