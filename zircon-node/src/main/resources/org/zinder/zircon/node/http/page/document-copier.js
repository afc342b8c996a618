// The sanitizer. A Content Security Policy alone is not enough: it does not cover preconnect or dns-prefetch hints, or
// a link opened in a new tab. So only allowed elements and attributes are copied, node by node, from an inert document
// into the sandboxed frame. No HTML is serialized and parsed again. The frame's policy then blocks scripts and the URLs
// inside style sheets.

import { encodePath, parseZirconUrl, resolveReference } from "./references.js";

const MATHML_NAMESPACE = "http://www.w3.org/1998/Math/MathML";

const createSet = (names) => new Set(names.split(/\s+/));
const HTML_ELEMENTS = createSet(`a abbr address article aside b bdi bdo big blockquote br caption center cite code col
  colgroup dd del details dfn div dl dt em figcaption figure font footer h1 h2 h3 h4 h5 h6 header hr i img ins kbd li
  main mark nav ol p pre q rp rt ruby s samp section small span strike strong style sub summary sup table tbody td tfoot
  th thead time tr tt u ul var wbr`);
const MATHML_ELEMENTS = createSet(`maction math menclose merror mfrac mi mmultiscripts mn mo mover mpadded mphantom
  mprescripts mroot mrow ms mspace msqrt mstyle msub msubsup msup mtable mtd mtext mtr munder munderover none
  semantics`);
/** Dropped with their content. Any other unknown element is replaced by its children. */
const DROPPED_ELEMENTS = createSet(`annotation annotation-xml iframe noembed noframes script select template textarea
  title`);
const ATTRIBUTES = createSet(`align alt bgcolor border cellpadding cellspacing class color colspan dir height hidden id
  lang media open reversed rowspan scope size span start style title type valign value width
  accent accentunder columnspan depth display displaystyle fence form largeop linethickness lspace mathvariant maxsize
  minsize movablelimits notation rspace scriptlevel separator stretchy symmetric voffset`);

export class DocumentCopier {
  #target;
  #options;

  /**
   * `options.path` is the source's path in its collection, and `options.collectionUrl` the ticket URL of that
   * collection, if any. `options.followLink` receives {path, fragment}, and `link` too for a `zircon://` URL.
   */
  constructor(target, options) {
    this.#target = target;
    this.#options = options;
  }

  /** Yields after each node, so that the caller can let the browser paint. */
  *copyDocument(source) {
    yield* this.#copyChildren(source, this.#target.body);
  }

  *#copyChildren(source, parent) {
    for (const node of readProperty(Node, source, "childNodes")) {
      if (node instanceof Text) parent.append(node.data);
      else if (node instanceof Element) yield* this.#copyElement(node, parent);
      yield;
    }
  }

  *#copyElement(source, parent) {
    // The HTML parser leaves a namespace prefix, as in `m:mfrac`, in the name.
    const tag = readProperty(Element, source, "localName").replace(/^(m|mml):/, "");
    if (DROPPED_ELEMENTS.has(tag)) return;
    if (tag === "html") copyAttributes(source, this.#target.documentElement);
    if (tag === "body") copyAttributes(source, this.#target.body);
    if (tag === "link") return this.#copyStyleSheetLink(source, parent);
    if (tag === "svg") return this.#copyDrawing(source, parent);
    if (tag === "mfenced") return yield* this.#copyFencedExpression(source, parent);
    if (!HTML_ELEMENTS.has(tag) && !MATHML_ELEMENTS.has(tag)) return yield* this.#copyChildren(source, parent);
    const copy = this.#appendElement(tag, parent);
    copyAttributes(source, copy);
    if (tag === "img") this.#setImageSource(copy, source.getAttribute("src") ?? "");
    if (tag === "a" && source.hasAttribute("href")) this.#copyHyperlink(source.getAttribute("href"), copy);
    yield* this.#copyChildren(source, copy);
  }

  #appendElement(tag, parent) {
    return parent.appendChild(
      MATHML_ELEMENTS.has(tag) ? this.#target.createElementNS(MATHML_NAMESPACE, tag) : this.#target.createElement(tag));
  }

  #copyStyleSheetLink(source, parent) {
    const url = this.#findResourceUrl(source.getAttribute("href") ?? "");
    if (url === null || source.getAttribute("rel")?.toLowerCase() !== "stylesheet") return;
    copyAttributes(source, Object.assign(this.#appendElement("link", parent), { rel: "stylesheet", href: url }));
  }

  /** SVG in an img element runs no script, loads nothing and has no working links. */
  #copyDrawing(source, parent) {
    const markup = new XMLSerializer().serializeToString(source).toWellFormed();
    const image = this.#appendElement("img", parent);
    copyAttributes(source, image);
    // The drawing itself supplies its size, in units that these attributes of an image do not have.
    image.removeAttribute("width");
    image.removeAttribute("height");
    this.#setImageSource(image, `data:image/svg+xml,${encodeURIComponent(markup)}`);
  }

  /** Browsers no longer draw the brackets and separators of `mfenced`, which would change a formula's meaning. */
  *#copyFencedExpression(source, parent) {
    const row = this.#appendElement("mrow", parent);
    const separators = [...(source.getAttribute("separators") ?? ",").replace(/\s/g, "")];
    this.#appendElement("mo", row).append(source.getAttribute("open") ?? "(");
    for (const [index, child] of [...source.children].entries()) {
      if (index > 0) this.#appendElement("mo", row).append(separators[index - 1] ?? separators.at(-1) ?? "");
      yield* this.#copyElement(child, row);
    }
    this.#appendElement("mo", row).append(source.getAttribute("close") ?? ")");
  }

  #setImageSource(image, reference) {
    const url = reference.startsWith("data:image/") ? reference : this.#findResourceUrl(reference);
    if (url === null) return;
    Object.assign(image, { loading: url.startsWith("data:") ? "eager" : "lazy", src: url });
    // "Open image in new tab" would render inline SVG as a document, outside the sandbox.
    if (/^data:(?!image\/(png|jpeg|gif);)/.test(url)) image.style.setProperty("pointer-events", "none", "important");
  }

  /** The copy never has an href, so no click, drag, hover or context menu can reach the URL. */
  #copyHyperlink(reference, anchor) {
    const target = parseZirconUrl(reference) ?? resolveReference(reference, this.#options.path);
    if (target === null) {
      anchor.dataset.disabledLink = "";
      anchor.title = `Disabled for your safety: ${reference}`;
      return;
    }
    Object.assign(anchor, { role: "link", tabIndex: 0 });
    anchor.addEventListener("click", (event) => event.detail <= 1 && this.#options.followLink(target));
    anchor.addEventListener("keydown", (event) => event.key === "Enter" && this.#options.followLink(target));
  }

  #findResourceUrl(reference) {
    const { path, collectionUrl } = this.#options;
    const target = resolveReference(reference, path);
    return target && collectionUrl ? `${collectionUrl}/${encodePath(target.path)}` : null;
  }
}

function copyAttributes(source, target) {
  for (const { localName: name, value } of source.attributes) {
    // A named image would shadow the frame document's property of that name.
    if (ATTRIBUTES.has(name) || (name === "name" && target.localName === "a")) target.setAttribute(name, value);
  }
}

/** Named elements shadow the properties of their form and their document, so these are read through the prototype. */
function readProperty(type, node, name) {
  return Reflect.get(type.prototype, name, node);
}
