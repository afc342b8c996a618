// Replaces the declarative shadow roots of an inert document by the nodes that a browser would show for them. This
// precedes the sanitizer, which drops every template.

const TEMPLATE_SELECTOR = "template[shadowrootmode=open i], template[shadowrootmode=closed i]";
const HOST_NAME = /-|^(article|aside|blockquote|body|div|footer|h[1-6]|header|main|nav|p|section|span)$/;

/** Returns `source`. */
export function flattenShadowRoots(source) {
  const templates = [...Document.prototype.querySelectorAll.call(source, TEMPLATE_SELECTOR)];
  for (const template of templates) {
    const { content, parentElement: host } = template;
    if (!(template instanceof HTMLTemplateElement) || host === null || !HOST_NAME.test(host.localName)) continue;
    for (const nested of content.querySelectorAll(TEMPLATE_SELECTOR)) templates.push(nested);
    // Outside their shadow root, these would apply to the whole document.
    for (const sheet of content.querySelectorAll("link, style:not(svg *)")) sheet.remove();
    template.remove();
    fillSlots(content, host);
    host.replaceChildren(content);
  }
  return source;
}

/** Moves each child of `host` into the first slot of `content` that has its slot name. */
function fillSlots(content, host) {
  const nodesBySlotName = Map.groupBy([...host.childNodes].filter((node) => !(node instanceof Comment)),
    (node) => (node instanceof Element ? Element.prototype.getAttribute.call(node, "slot") ?? "" : ""));
  for (const slot of content.querySelectorAll("slot")) {
    if (!nodesBySlotName.has(slot.name)) continue;
    slot.replaceChildren();
    for (const node of nodesBySlotName.get(slot.name)) slot.append(node);
    nodesBySlotName.delete(slot.name);
  }
}
