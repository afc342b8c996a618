// One directory of a collection: its entries, or those below it that match the user's words.

import { request, sleep } from "./api.js";
import { createButton, createElement, createNotice } from "./dom.js";
import { EntryList } from "./entry-list.js";
import { createHeading } from "./heading.js";
import { PackedListing } from "./packed-listing.js";

const RENEW_INTERVAL_MILLIS = 5000;

/** Fills `card`. `directory` is a ticket, and `context` is described in router.js. */
export function showDirectory(card, directory, context) {
  const { state, navigate, reload, signal } = context;
  const summary = createElement("span", { id: "collection-summary", role: "status" });
  const filter = createElement("input", {
    id: "filter", type: "search", value: state.query ?? "", autocomplete: "off", spellcheck: false, dir: "auto",
  });
  const errorSlot = createElement("div");
  const list = new EntryList(directory.path, state, ({ path }) => navigate(path.endsWith("/")
    ? { link: directory.link, path, directory: { ...directory, path: path.slice(0, -1) } }
    : { link: directory.link, path }));
  card.append(
    createHeading(directory, context, { title: createBreadcrumbs(directory, context), details: summary, actions: [] }),
    createElement("div", { className: "section" }, filter), errorSlot, list.element);

  const listing = new PackedListing(directory, context, {
    showEntries(entries, summaryText) {
      summary.textContent = summaryText;
      list.showEntries(entries);
    },
    reportError: (error) => errorSlot.replaceChildren(createNotice("error",
      `The list is incomplete. ${error.status === undefined ? "" : error.message} `,
      createButton("Try again", reload, { className: "plain" }))),
  });
  filter.placeholder = filter.ariaLabel = listing.searchLabel;
  filter.oninput = () => {
    list.scrollToStart();
    listing.setQuery((state.query = filter.value));
  };
  listing.setQuery(filter.value);
  renewTicket(directory, signal);
}

function createBreadcrumbs({ name, path }, { navigateUp }) {
  const segments = path === "" ? [] : path.split("/");
  const names = [name, ...segments];
  const ancestors = names.slice(0, -1).flatMap((label, depth) => [
    createButton(label, () => navigateUp(segments.slice(0, depth).join("/")), { className: "plain", dir: "auto" }), " / ",
  ]);
  return createElement("span", { dir: "ltr" }, ...ancestors, createElement("bdi", {}, names.at(-1)));
}

/** While its ticket is in use the node keeps the manifest, which saves two or three fetches for each opened file. */
async function renewTicket({ ticket }, signal) {
  while (!signal.aborted) {
    await sleep(RENEW_INTERVAL_MILLIS);
    await request(`/v1/tickets/${ticket}`, { signal }).catch(() => {});
  }
}
