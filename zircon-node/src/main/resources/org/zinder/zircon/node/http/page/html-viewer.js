// Shows untrusted HTML. A Content Security Policy alone is not enough: it does not cover preconnect or dns-prefetch
// hints, or a link opened in a new tab. So the file is parsed into an inert document, and only allowed elements and
// attributes are copied, node by node, into a sandboxed frame. Nothing is serialized and parsed again. The frame's
// policy then blocks scripts and the URLs inside style sheets.

import { createTicket, encodePath } from "./api.js";
import { createElement, formatBytes } from "./dom.js";

const MAX_DOCUMENT_BYTES = 16_000_000;
/** The start of a long document is readable while the rest is still being laid out. */
const NODES_PER_PAINT = 2000;

const ALLOWED_ELEMENTS = new Set(`a abbr address article aside b bdi bdo big blockquote br caption center cite code col
  colgroup dd del details dfn div dl dt em figcaption figure font footer h1 h2 h3 h4 h5 h6 header hr i img ins kbd li
  main mark nav ol p pre q rp rt ruby s samp section small span strike strong style sub summary sup table tbody td tfoot
  th thead time tr tt u ul var wbr`.split(/\s+/));
/** Dropped with their content. Any other unknown element is replaced by its children. */
const DROPPED_ELEMENTS = new Set("script title template iframe noembed noframes svg select textarea".split(" "));
const ALLOWED_ATTRIBUTES = new Set(`align alt bgcolor border cellpadding cellspacing class color colspan dir height
  hidden id lang media open reversed rowspan scope size span start style title type valign width`.split(/\s+/));

export async function showHtml(viewer, file, { openPath, signal }) {
  if (file.sizeBytes > MAX_DOCUMENT_BYTES) {
    throw new Error(`This page shows HTML files of up to ${formatBytes(MAX_DOCUMENT_BYTES)}.`);
  }
  const [source, collection] = await Promise.all([
    fetchInertDocument(file.url, signal),
    file.path === "" ? null : createTicket(file.link, "", signal),
  ]);
  const frame = createElement("iframe", { sandbox: "allow-same-origin", src: "/assets/frame.html", title: file.name });
  await new Promise((resolve) => {
    frame.onload = resolve;
    viewer.append(frame);
  });
  let nodeCount = 0;
  for (const _ of new DocumentCopier(frame.contentDocument, file, collection, openPath).copyDocument(source)) {
    if (++nodeCount % NODES_PER_PAINT !== 0) continue;
    await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
    signal.throwIfAborted();
  }
}

/** XMLHttpRequest applies the charset that the file declares, and its document loads and runs nothing. */
function fetchInertDocument(url, signal) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open("GET", url);
    request.responseType = "document";
    request.overrideMimeType("text/html");
    request.onloadend = () => (request.status === 200
      ? resolve(request.response ?? document.implementation.createHTMLDocument())
      : reject(new Error("The document could not be fetched. Open the link again to retry.")));
    signal.addEventListener("abort", () => request.abort());
    request.send();
  });
}

export class DocumentCopier {
  #target;
  #baseUrl;
  #collection;
  #openPath;

  constructor(target, file, collection, openPath) {
    this.#target = target;
    this.#baseUrl = new URL(`collection://root/${encodePath(file.path)}`);
    this.#collection = collection;
    this.#openPath = openPath;
  }

  /** Yields after each node, so that the caller can let the browser paint. */
  *copyDocument(source) {
    copyAttributes(source.documentElement, this.#target.documentElement);
    copyAttributes(source.body, this.#target.body);
    yield* this.#copyChildren(source.documentElement, this.#target.body);
  }

  *#copyChildren(source, parent) {
    for (const node of readProperty(Node, source, "childNodes")) {
      if (node instanceof Text) parent.append(node.data);
      else if (node instanceof Element) yield* this.#copyElement(node, parent);
      yield;
    }
  }

  *#copyElement(source, parent) {
    const tag = readProperty(Element, source, "localName");
    if (DROPPED_ELEMENTS.has(tag)) return;
    if (tag === "link") return this.#copyStyleSheetLink(source, parent);
    if (!ALLOWED_ELEMENTS.has(tag)) return yield* this.#copyChildren(source, parent);
    const copy = this.#target.createElement(tag);
    copyAttributes(source, copy);
    if (tag === "img") this.#copyImageSource(source.getAttribute("src") ?? "", copy);
    if (tag === "a" && source.hasAttribute("href")) this.#copyHyperlink(source.getAttribute("href"), copy);
    parent.append(copy);
    yield* this.#copyChildren(source, copy);
  }

  #copyStyleSheetLink(source, parent) {
    const url = this.#findResourceUrl(source.getAttribute("href") ?? "");
    if (url === null || source.getAttribute("rel")?.toLowerCase() !== "stylesheet") return;
    const copy = Object.assign(this.#target.createElement("link"), { rel: "stylesheet", href: url });
    copyAttributes(source, copy);
    parent.append(copy);
  }

  #copyImageSource(reference, image) {
    const url = reference.startsWith("data:image/") ? reference : this.#findResourceUrl(reference);
    if (url !== null) Object.assign(image, { loading: "lazy", src: url });
  }

  /** The copy never has an href, so no click, drag, hover or context menu can reach the URL. */
  #copyHyperlink(reference, anchor) {
    const url = this.#resolveReference(reference);
    if (url === null) {
      anchor.dataset.disabledLink = "";
      anchor.title = `Disabled for your safety: ${reference}`;
      return;
    }
    const follow = () => {
      const id = CSS.escape(decodeURIComponent(url.hash.slice(1)));
      if (url.pathname !== this.#baseUrl.pathname) this.#openPath(decodeURIComponent(url.pathname.slice(1)));
      else this.#target.querySelector(`[id="${id}"], [name="${id}"]`)?.scrollIntoView();
    };
    Object.assign(anchor, { role: "link", tabIndex: 0 });
    anchor.addEventListener("click", follow);
    anchor.addEventListener("keydown", (event) => event.key === "Enter" && follow());
  }

  #findResourceUrl(reference) {
    const url = this.#resolveReference(reference);
    return url === null || this.#collection === null ? null : this.#collection.url + url.pathname;
  }

  /** Returns null unless `reference` points inside this collection. */
  #resolveReference(reference) {
    const url = URL.parse(reference.replaceAll("\\", "/"), this.#baseUrl);
    return url?.protocol === "collection:" && url.host === "root" && url.pathname.startsWith("/") ? url : null;
  }
}

function copyAttributes(source, target) {
  for (const { name, value } of source.attributes) {
    // A named image would shadow the frame document's property of that name.
    if (ALLOWED_ATTRIBUTES.has(name) || (name === "name" && target.localName === "a")) target.setAttribute(name, value);
  }
}

/** A form's named controls shadow its properties, so these are read through the prototype. */
function readProperty(type, node, name) {
  return Reflect.get(type.prototype, name, node);
}
