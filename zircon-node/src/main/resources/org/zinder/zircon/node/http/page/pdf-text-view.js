// A PDF's text as a reflowable book, for windows in which a whole page is too small to read.

import { BookReader } from "./book-reader.js";
import { createButton, createElement, createNotice } from "./dom.js";

const PAGES_PER_SECTION = 10;
/** A distance between baselines of more than this many font heights starts a paragraph. */
const MAX_LINE_SPACING = 1.7;
/** The font height of a superscript or subscript, and the offset of its baseline, in font heights of the adjacent text. */
const SCRIPT_HEIGHT_RANGE = [0.45, 0.9];
const BASELINE_OFFSET_RANGES_BY_TAG = { sup: [0.2, 0.7], sub: [-0.45, -0.07] };
/** Ligatures, and the positional forms of Arabic letters. */
const PRESENTATION_FORM = /[\ufb00-\ufdff\ufe70-\ufefc]/g;

/** Replaces `pageView` until the user returns to it. Both views continue at the page that the other showed. */
export async function showTextView(pageView, title, context) {
  if (pageView.element.hidden) return;
  const { state } = context;
  const controller = new AbortController();
  const signal = AbortSignal.any([context.signal, controller.signal]);
  pageView.element.hidden = state.isTextView = true;
  const book = {
    ...await createBook(pageView.pdf),
    getInitialTarget: () => getPageTarget(pageView.pageNumber),
    findPageNumber: (frameDocument) => Number([...frameDocument.querySelectorAll("section")]
      .find((page) => page.getBoundingClientRect().bottom > 1)?.id ?? pageView.pageNumber),
  };
  const reader = new BookReader(book, { ...context, signal });
  pageView.element.after(reader.element);
  await reader.start(title);

  const returnToPages = () => {
    const pageNumber = book.findPageNumber(reader.frame.document);
    controller.abort();
    reader.element.remove();
    pageView.element.hidden = state.isTextView = false;
    state.position = { pageNumber };
    pageView.showPage(pageNumber);
  };
  reader.element.append(createNotice("compact", "Text only, without figures or layout. ",
    createButton("Page view", returnToPages, { className: "plain" })));
}

async function createBook(pdf) {
  return {
    sections: Array.from({ length: Math.ceil(pdf.numPages / PAGES_PER_SECTION) }, (_, index) => ({
      path: String(index),
      loadDocument: () => extractPages(pdf, index * PAGES_PER_SECTION + 1),
    })),
    outline: await pdf.getOutline() ?? [],
    async resolveOutlineEntry({ dest }) {
      const [page] = (typeof dest === "string" ? await pdf.getDestination(dest) : dest) ?? [];
      if (page === undefined) return null;
      return getPageTarget(1 + (Number.isInteger(page) ? page : await pdf.getPageIndex(page)));
    },
  };
}

function getPageTarget(pageNumber) {
  return { path: String(Math.floor((pageNumber - 1) / PAGES_PER_SECTION)), fragment: String(pageNumber) };
}

async function extractPages(pdf, firstNumber) {
  const source = document.implementation.createHTMLDocument();
  for (let number = firstNumber; number < firstNumber + PAGES_PER_SECTION && number <= pdf.numPages; number++) {
    // PDF.js would expand a ligature before it reverses right-to-left text, and so reverse the ligature's letters.
    const { items } = await (await pdf.getPage(number)).getTextContent({ disableNormalization: true });
    const paragraphs = groupParagraphs(items);
    const label = `Page ${number}${paragraphs.length === 0 ? " has no text" : ""}`;
    source.body.append(createElement("section", { id: number },
      createElement("div", { className: "zircon-page-label", dir: "ltr" }, label),
      ...paragraphs.map((runs) => createElement("p", {}, ...runs.map(renderRun)))));
  }
  return source;
}

/** Returns the runs of each paragraph, as {text, tag}. Only a superscript or subscript has a `tag`. */
function groupParagraphs(items) {
  const paragraphs = [];
  const appendText = (text, tag) => {
    const runs = paragraphs.at(-1);
    if (runs === undefined) return;
    if (runs.length > 0 && runs.at(-1).tag === tag) runs.at(-1).text += text;
    else runs.push({ text, tag });
  };
  let previous = null;
  for (const line of splitLines(items)) {
    // A line can start with a superscript, such as the number of a footnote.
    const textItems = line.filter(({ str }) => str.trim() !== "");
    let base = textItems.find(({ height }) => height !== textItems[0].height) ?? textItems[0];
    for (const item of line) {
      let tag;
      if (item.str.trim() !== "") {
        tag = findScriptTag(item, base);
        if (tag === undefined) base = item;
        const maxDistance = MAX_LINE_SPACING * Math.min(base.height, previous?.height);
        if (previous === null || Math.abs(previous.transform[5] - base.transform[5]) > maxDistance) paragraphs.push([]);
        previous = base;
      }
      appendText(item.str, tag);
      if (item.hasEOL) appendText("\n");
    }
  }
  return paragraphs;
}

function splitLines(items) {
  const lines = [[]];
  for (const item of items) {
    lines.at(-1).push(item);
    if (item.hasEOL) lines.push([]);
  }
  return lines;
}

/** Returns "sup" or "sub" if `item` is smaller than `base` and off its baseline, which may be rotated. */
function findScriptTag(item, base) {
  const isInRange = (length, [min, max]) => min * base.height <= length && length <= max * base.height;
  if (base.height === 0 || !isInRange(item.height, SCRIPT_HEIGHT_RANGE)) return undefined;
  const [scaleX, skewY, , , x, y] = base.transform;
  const offset = ((item.transform[5] - y) * scaleX - (item.transform[4] - x) * skewY) / Math.hypot(scaleX, skewY);
  return Object.keys(BASELINE_OFFSET_RANGES_BY_TAG).find((tag) => isInRange(offset, BASELINE_OFFSET_RANGES_BY_TAG[tag]));
}

/** A line that ends in a word's hyphen or dash continues without a space. Between lower-case letters, it is hyphenation. */
function renderRun({ text, tag }) {
  const content = text.replace(/(?<=\p{Ll})-\n(?=\p{Ll})/gu, "\u00ad")
    .replace(/(?<=[\p{L}\p{M}\p{N}][-\u00ad\u2010\u2011\u2013])\n/gu, "")
    .replace(PRESENTATION_FORM, (form) => form.normalize("NFKC"));
  return tag === undefined ? content : createElement(tag, {}, content);
}
