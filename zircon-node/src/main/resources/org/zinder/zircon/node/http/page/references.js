// The URLs by which documents refer to other files of their collection or book.

export function encodePath(path) {
  return path.split("/").map(encodeURIComponent).join("/");
}

/** Unlike `decodeURIComponent`, keeps a percent sign that starts no escape, as in `100%.html`. */
export function decodeComponent(text) {
  return new URLSearchParams(`value=${text.replace(/[&+]/g, encodeURIComponent)}`).get("value");
}

/** Returns {path, fragment}, or null if `reference` points outside. A directory's path may end in a slash. */
export function resolveReference(reference, basePath) {
  const url = URL.parse(reference.replaceAll("\\", "/"), `collection://root/${encodePath(basePath)}`);
  if (url?.protocol !== "collection:" || url.host !== "root") return null;
  const path = decodeComponent(url.pathname.slice(1));
  // Decoding `..%2f` creates a segment that would leave the ticket's URL.
  return path.split("/").includes("..") ? null : { path, fragment: decodeComponent(url.hash.slice(1)) };
}

/** Returns {link, path, fragment} for a `zircon://` URL, and null for any other. */
export function parseZirconUrl(reference) {
  const [, link, rest] = /^\s*(zircon:\/\/[a-z0-9]+)(.*)/is.exec(reference) ?? [];
  const target = link ? resolveReference(rest, "") : null;
  return target && { link, ...target };
}
