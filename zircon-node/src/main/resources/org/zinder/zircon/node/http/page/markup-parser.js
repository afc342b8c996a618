// Parses HTML and XML into inert documents, which load and run nothing.

const HTML_NAMESPACES = new Set([null, "http://www.w3.org/1999/xhtml"]);
const DECLARATION_BYTES = 4096;
const ENCODING_DECLARATION = /(?:^<\?xml\s[^>]*encoding|<meta\s[^>]*charset)\s*=\s*["']?\s*([\w:.-]+)/i;
/** HTML ignores the slash in `<title/>`, and would take the rest of the file as the element's text. */
const SELF_CLOSED_RAW_TEXT_ELEMENT = /<(title|script|style|textarea|iframe)(\s[^<>]*)?\/>/gi;
const SELF_CLOSED_ELEMENT = /<([\w:-]+)(\s[^<>]*)?\/>/g;
const VOID_ELEMENT_NAME = /^(area|base|br|col|embed|hr|img|input|link|meta|param|source|track|wbr)$/i;
const RAW_TEXT_OR_CDATA = /<(script|style)[\s>].*?(?:<\/\1|$)|<!\[CDATA\[(.*?)(?:\]\]>|$)/gis;

export function findDeclaredEncoding(bytes) {
  const prefix = new TextDecoder("ascii").decode(bytes.subarray(0, DECLARATION_BYTES));
  return ENCODING_DECLARATION.exec(prefix.replace(/<!--.*?-->/gs, ""))?.[1];
}

export function parseXml(text) {
  return new DOMParser().parseFromString(text.trimStart(), "application/xhtml+xml");
}

/** XHTML that is not well-formed is parsed as HTML. */
export function parseMarkup(text, isXhtml) {
  const xml = isXhtml ? parseXml(text) : null;
  if (xml !== null && Document.prototype.querySelector.call(xml, "parsererror") === null) return normalizeHtmlNames(xml);
  const html = text.replace(SELF_CLOSED_RAW_TEXT_ELEMENT, "<$1$2></$1>");
  return new DOMParser().parseFromString(isXhtml ? convertXmlSyntax(html) : html, "text/html");
}

/** Converts the names of HTML elements and attributes to lower case, as the HTML parser does. SVG keeps its case. */
function normalizeHtmlNames(xml) {
  const elements = Document.prototype.querySelectorAll.call(xml, ":not(form, svg, svg *)");
  if (elements[0]?.localName.toLowerCase() !== "html") return xml;
  for (const element of elements) {
    if (!HTML_NAMESPACES.has(element.namespaceURI)) continue;
    for (const { name, value } of [...element.attributes]) {
      if (/^[a-z]+$/i.test(name) && !element.hasAttribute(name.toLowerCase())) element.setAttribute(name.toLowerCase(), value);
    }
    const tag = element.localName.toLowerCase();
    if (tag === element.localName || !/^[a-z]+\d?$/.test(tag)) continue;
    // An element without a namespace has no behavior, and unlike a form no properties that its children can shadow.
    const replacement = Document.prototype.createElementNS.call(xml, null, tag);
    for (const attribute of element.attributes) replacement.setAttributeNodeNS(attribute.cloneNode());
    while (element.firstChild !== null) replacement.append(element.firstChild);
    element.replaceWith(replacement);
  }
  return xml;
}

/** The HTML parser would leave each self-closed element open, and take a CDATA section as a comment. */
function convertXmlSyntax(text) {
  const escapeText = (data) => data.replaceAll("&", "&amp;").replaceAll("<", "&lt;");
  return text
    .replace(RAW_TEXT_OR_CDATA, (match, _, data) => (data === undefined ? match : escapeText(data)))
    .replace(SELF_CLOSED_ELEMENT, (match, name, attributes = "") =>
      (VOID_ELEMENT_NAME.test(name) ? match : `<${name}${attributes}></${name}>`));
}
