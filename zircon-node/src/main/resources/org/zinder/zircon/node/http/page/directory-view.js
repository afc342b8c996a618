// One directory of a collection. Typing filters its entries, and submitting searches everything below it.

import { request, RETRY_MESSAGE, sleep } from "./api.js";
import { createButton, createElement, createNotice, formatBytes, formatCount } from "./dom.js";
import { EntryList } from "./entry-list.js";
import { createHeading } from "./heading.js";
import { Listing } from "./listing.js";

const RENEW_INTERVAL_MILLIS = 5000;
/** Each result can cost the node a fetch. */
const INITIAL_RESULT_LIMIT = 20;
const RESULT_LIMIT_FACTOR = 5;

/** Fills `card`. `directory` is a ticket, and `context` is described in router.js. */
export function showDirectory(card, directory, context) {
  new DirectoryView(card, directory, context).loadListing();
  renewTicket(directory, context.signal);
}

class DirectoryView {
  #summary = createElement("span", { id: "collection-summary", role: "status" });
  #input = createElement("input", {
    id: "filter", type: "search", placeholder: "Name, title or author", ariaLabel: "Name, title or author",
    autocomplete: "off", spellcheck: false, dir: "auto",
  });
  #noticeSlot = createElement("div");
  #loadController = new AbortController();
  #list;
  #directory;
  #context;

  constructor(card, directory, context) {
    this.#directory = directory;
    this.#context = context;
    this.#list = new EntryList(directory.path, context.state, ({ path }) => context.navigate({
      link: directory.link, path, directory: path.endsWith("/") ? { ...directory, path: path.slice(0, -1) } : undefined,
    }));
    this.#input.value = context.state.query ?? "";
    this.#input.oninput = () => this.#changeQuery(undefined);
    const form = createElement("form", { className: "section group", role: "search" },
      this.#input, createElement("button", {}, "Search"));
    form.onsubmit = (event) => {
      event.preventDefault();
      const words = this.#input.value.trim();
      if (words !== "") this.#changeQuery({ words, limit: INITIAL_RESULT_LIMIT });
    };
    const title = createBreadcrumbs(directory, context);
    card.append(createHeading(directory, context, { title, details: this.#summary, actions: [] }),
      form, this.#noticeSlot, this.#list.element);
  }

  /** Shows the cached listing if it has ended without an error, and otherwise loads it. */
  loadListing() {
    const isCurrent = this.#listing?.url === new Listing(this.#directory, this.#context.state.search).url;
    if (isCurrent && ["complete", "truncated"].includes(this.#listing.status)) this.#showListing();
    else this.#replaceListing();
  }

  #replaceListing(checkEdition) {
    const { state, cache, signal: viewSignal } = this.#context;
    this.#loadController.abort();
    this.#loadController = new AbortController();
    const listing = new Listing(this.#directory, state.search);
    cache[state.search ? "results" : "children"] = listing;
    listing.load(() => this.#showListing(), AbortSignal.any([viewSignal, this.#loadController.signal]), checkEdition);
    this.#showListing();
  }

  get #listing() {
    const { state, cache } = this.#context;
    return state.search ? cache.results : cache.children;
  }

  #changeQuery(search) {
    const { state, checkEdition } = this.#context;
    const onlyFilters = !search && !state.search;
    Object.assign(state, { query: this.#input.value, search });
    this.#list.scrollToStart();
    if (search) return this.#replaceListing(checkEdition);
    if (!onlyFilters) this.#loadController.abort();
    if (onlyFilters || this.#listing?.error) this.#showListing();
    else this.loadListing();
  }

  #showListing() {
    const { search, query = "" } = this.#context.state;
    const { status, error, isRetrying } = this.#listing;
    const entries = this.#listing.filterEntries(search ? "" : query);
    const isFiltered = entries.length < this.#listing.entries.length;
    this.#summary.textContent = describeEntries(entries, search ? "matching file" : "file", status, isFiltered);
    this.#list.showEntries(entries);
    if (error !== null) {
      this.#showError(error);
    } else if (isRetrying) {
      this.#noticeSlot.replaceChildren(createNotice("warning", RETRY_MESSAGE));
    } else if (search && status === "truncated") {
      this.#showHint("More files match. ", createButton("Show more", () => this.#loadMoreResults(), { className: "plain" }));
    } else if (search && status === "complete" && entries.length === 0) {
      this.#showHint("No file has all of these words. End a word with * to match every word that starts with it.");
    } else if (!search && (query.trim() !== "" || status === "truncated")) {
      this.#showHint("Choose “Search” to look through all files, also in subdirectories.");
    } else {
      this.#noticeSlot.replaceChildren();
    }
  }

  #loadMoreResults() {
    const { state } = this.#context;
    state.search = { ...state.search, limit: state.search.limit * RESULT_LIMIT_FACTOR };
    this.loadListing();
  }

  #showHint(...children) {
    this.#noticeSlot.replaceChildren(createNotice("compact", ...children));
  }

  #showError(error) {
    const message = error.status === undefined ? "The list is incomplete." : error.message;
    this.#noticeSlot.replaceChildren(createNotice("error", message, " ",
      createButton("Try again", () => this.#replaceListing(this.#context.checkEdition), { className: "plain" })));
  }
}

/** Only a complete listing has a total, and only it can show that there is no file. */
function describeEntries(entries, noun, status, isFiltered) {
  const count = formatCount(entries.reduce((sum, entry) => sum + (entry.fileCount ?? 1), 0), noun);
  const size = formatBytes(entries.reduce((sum, entry) => sum + entry.sizeBytes, 0));
  if (status === "complete") return `${count} · ${size}`;
  if (status === "truncated" && !isFiltered) return `The first ${count} · ${size}`;
  const progress = status === "loading" ? "loading…" : "the list is incomplete";
  return entries.length === 0 ? progress : `${count} so far · ${size} · ${progress}`;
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
