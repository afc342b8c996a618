// The heading of a file or directory: the way up, its name, its actions and its link.

import { createIconButton } from "./controls.js";
import { createButton, createElement } from "./dom.js";

/** `title` and `details` are strings or nodes. */
export function createHeading(ticket, { navigateUp }, { title, details, actions }) {
  // The slash protects white space at the end of a name, which is removed from a pasted link.
  const link = ticket.path === "" ? ticket.link : `${ticket.link}/${ticket.path.replace(/\s$/, "$&/")}`;
  const result = createElement("strong", { role: "status" });
  const linkPanel = createElement("div", { className: "section", id: "link-panel", hidden: true },
    createElement("div", { className: "muted" }, result, describeAccess(ticket)),
    createElement("pre", { className: "command" }, link));
  const copyLink = async () => {
    linkPanel.hidden = false;
    result.textContent = await navigator.clipboard.writeText(link).then(() => "Copied. ", () => "Copy it from here. ");
  };
  linkPanel.firstChild.append(" ", createButton("Hide", () => (linkPanel.hidden = true), { className: "plain" }));
  const upButton = createIconButton("←", "Back to the collection",
    () => navigateUp(ticket.path.split("/").slice(0, -1).join("/")));
  upButton.hidden = ticket.path === "";
  return createElement("div", {},
    createElement("div", { className: "heading" },
      upButton,
      createElement("div", { className: "title" },
        createElement("h1", {}, createElement("bdi", {}, title)), createElement("div", { className: "muted" }, details)),
      createElement("div", { className: "group" }, createButton("Copy link", copyLink), ...actions)),
    linkPanel);
}

function describeAccess({ path, directory }) {
  if (path !== "") return "Whoever has this link can also open every other file of its collection.";
  return `Whoever has this link and an invite can open this ${directory ? "collection" : "file"}.`;
}
