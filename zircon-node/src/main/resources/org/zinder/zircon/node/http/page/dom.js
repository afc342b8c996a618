// Element construction and number formats. Strings become text nodes, so a file name is never parsed as markup.

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createButton(label, onclick, properties = {}) {
  return createElement("button", { type: "button", onclick, ...properties }, label);
}

export function createNotice(severity, ...children) {
  return createElement("div", { className: `notice ${severity}`, role: "status" }, ...children);
}

/** Like `replaceChildren`, but keeps the nodes that did not change, and with them the user's selection. */
export function updateChildren(parent, children) {
  if (parent.childNodes.length !== children.length) return parent.replaceChildren(...children);
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
}

export function formatCount(count, singular, plural = `${singular}s`) {
  return `${count.toLocaleString("en")} ${count === 1 ? singular : plural}`;
}

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  let value = byteCount;
  let index = 0;
  while (value >= 999.5 && index < units.length - 1) {
    value /= 1000;
    index++;
  }
  return `${value.toFixed(index > 0 && value < 99.95 ? 1 : 0)} ${units[index]}`;
}

export function formatDuration(seconds) {
  const units = [[86400, "day"], [3600, "hour"], [60, "minute"]];
  const [unitSeconds, name] = units.find(([size]) => seconds >= 2 * size) ?? [1, "second"];
  return formatCount(Math.floor(seconds / unitSeconds), name);
}
