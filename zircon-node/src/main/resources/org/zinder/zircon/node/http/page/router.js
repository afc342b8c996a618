// Shows links, and ties them to the browser's history. A history entry holds only a random id, and the route that it
// stands for stays in memory.
//
// A target is {link, path, fragment?, prefersIndexPage?, directory?}. `path` is relative to `link`. `prefersIndexPage`
// shows a directory's index page instead of its listing. `directory` is the target's ticket, if it is known.
// A route is a target with a `state`, in which its view keeps its position, and a `cache` for large data.
// `editionLink` is the permanent link that a route last resolved to. If the user came from a link that may be a name,
// `origin` is that target, and its `rootLink` that link without a path.
//
// A view's context is {state, cache, fragment, navigate(target), navigateUp(path), reload(), signal}, and:
// - `checkEdition(signal, onRetry)`, which replaces the view and throws if the origin has another edition now.
// - `pushHistory()`, which a view calls before a jump inside its document. The new history entry shares the route, but
//   has its own `state.position`.
// - `watchPosition(listener)`, whose listener is called when Back or Forward has replaced `state.position`.

import { createTicket, RETRY_MESSAGE } from "./api.js";
import { showDirectory } from "./directory-view.js";
import { createButton, createElement, createNotice } from "./dom.js";
import { showFile } from "./file-view.js";
import { decodeComponent } from "./references.js";

const MAX_ROUTE_COUNT = 200;
/** The routes that were shown less recently lose their cache. */
const MAX_CACHE_COUNT = 8;
const INDEX_PAGE_NAMES = ["index.html", "index.htm", "index.xhtml"];

export class Router {
  #routesById = new Map();
  #positionsById = new Map();
  #currentId = null;
  #positionListeners = [];
  #controller = new AbortController();
  #container;
  #onRoute;

  /** `onRoute(route)` is called before each view, with undefined if there is none. */
  constructor(container, onRoute) {
    this.#container = container;
    this.#onRoute = onRoute;
  }

  navigate(target) {
    this.#pushRoute({ state: {}, cache: {}, ...target });
    this.#showRoute();
  }

  clearRoutes() {
    this.#routesById.clear();
    this.#positionsById.clear();
    this.#showRoute();
  }

  /** Shows the history's current entry, after Back or Forward. */
  showCurrentRoute() {
    const previousRoute = this.#routesById.get(this.#currentId);
    const route = this.#routesById.get(history.state);
    this.#changeEntry(history.state);
    if (route !== undefined) route.state.position = this.#positionsById.get(history.state);
    if (route !== previousRoute || this.#positionListeners.length === 0) this.#showRoute();
    else this.#positionListeners.forEach((listener) => listener());
  }

  #pushRoute(route) {
    const id = Math.random();
    this.#changeEntry(id);
    this.#routesById.set(id, route);
    if (this.#routesById.size > MAX_ROUTE_COUNT) {
      const oldestId = this.#routesById.keys().next().value;
      this.#routesById.delete(oldestId);
      this.#positionsById.delete(oldestId);
    }
    history.pushState(id, "");
  }

  #changeEntry(id) {
    const previousRoute = this.#routesById.get(this.#currentId);
    if (previousRoute !== undefined) this.#positionsById.set(this.#currentId, previousRoute.state.position);
    this.#currentId = id;
  }

  /** `resolvedTarget` saves resolving the route, if the caller has just done that. */
  async #showRoute(resolvedTarget) {
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    const positionListeners = (this.#positionListeners = []);
    const route = this.#useRoute(this.#currentId);
    this.#onRoute(route);
    if (route === undefined) return this.#container.replaceChildren();
    this.#container.replaceChildren(createNotice("", "Fetching through anonymous tunnels…"));
    const reload = () => this.#showRoute();
    const onRetry = () => signal.aborted || this.#container.replaceChildren(createNotice("warning", RETRY_MESSAGE));
    try {
      const isPinned = route.directory && route.link.startsWith(route.directory.link);
      const { ticket, fragment } = resolvedTarget
        ?? (isPinned ? { ticket: route.directory } : await resolveTarget(route, signal, onRetry));
      signal.throwIfAborted();
      recordTicket(route, ticket);
      const card = createElement("div", { className: "card column" });
      this.#container.replaceChildren(card);
      (ticket.directory ? showDirectory : showFile)(card, ticket, {
        state: route.state, cache: route.cache, fragment, reload, signal,
        navigate: (target) => this.navigate(
          { ...target, referrer: route.directory?.path, origin: target.link === ticket.link ? route.origin : undefined }),
        navigateUp: (path) => this.#returnToDirectory(route, ticket.directory ? path : route.referrer ?? path),
        checkEdition: (loadSignal, onLoadRetry) => this.#checkEdition(route, loadSignal, onLoadRetry),
        pushHistory: () => signal.aborted || this.#pushRoute(route),
        watchPosition: (listener) => positionListeners.push(listener),
      });
    } catch (error) {
      if (signal.aborted) return;
      this.#container.replaceChildren(
        createNotice("error", error.message, " ", createButton("Try again", reload, { className: "plain" })));
    }
  }

  async #checkEdition(route, signal, onRetry) {
    if (route.origin === undefined) return;
    const isOrigin = route.link === route.origin.link;
    // The newest edition may lack the origin's path.
    const newest = await resolveTarget(isOrigin ? route.origin : { link: route.origin.rootLink }, signal, onRetry);
    signal.throwIfAborted();
    if (newest.ticket.link === route.editionLink) return;
    if (!isOrigin) Object.assign(route, { link: newest.ticket.link, path: route.directory.path, directory: undefined });
    this.#showRoute(isOrigin ? newest : undefined);
    signal.throwIfAborted();
  }

  /** Shows the directory as the user last left it. */
  #returnToDirectory({ editionLink: link, origin }, path) {
    const visited = [...this.#routesById.values()]
      .findLast(({ directory }) => directory?.link === link && directory.path === path);
    const isSameOrigin = visited?.origin?.link === origin?.link;
    this.navigate({
      link, path, origin, ...(isSameOrigin && visited), state: { ...visited?.state }, cache: { ...visited?.cache },
    });
  }

  #useRoute(id) {
    const route = this.#routesById.get(id);
    if (this.#routesById.delete(id)) this.#routesById.set(id, route);
    const newestFirst = new Set([...this.#routesById.values()].reverse());
    for (const older of [...newestFirst].slice(MAX_CACHE_COUNT)) older.cache = {};
    return route;
  }
}

/** Nothing that was read from one edition may be shown as part of another. */
function recordTicket(route, ticket) {
  if (route.editionLink !== undefined && route.editionLink !== ticket.link) {
    const { query, search } = route.state;
    Object.assign(route, { state: { query, search }, cache: {} });
  }
  const { link, path, prefersIndexPage } = route;
  if (!link.startsWith(ticket.link)) route.origin = { link, path, prefersIndexPage, rootLink: ticket.requestedLink };
  Object.assign(route, { editionLink: ticket.link, directory: ticket.directory ? ticket : undefined });
}

async function resolveTarget({ link, path, fragment, prefersIndexPage }, signal, onRetry) {
  let ticket;
  try {
    ticket = await createTicket(link, path, signal, onRetry);
  } catch (error) {
    // A name may contain "#", so in pasted text it starts a fragment only if no such name exists.
    const index = link.lastIndexOf("#");
    if (index < 0 || ![400, 404].includes(error.status)) throw error;
    const target = { link: link.slice(0, index), path, fragment: decodeComponent(link.slice(index + 1)) };
    return resolveTarget(target, signal, onRetry);
  }
  for (const name of ticket.directory && prefersIndexPage ? INDEX_PAGE_NAMES : []) {
    const indexPage = await createTicket(ticket.link, ticket.path === "" ? name : `${ticket.path}/${name}`, signal)
      .catch((error) => (error.status === 404 ? null : Promise.reject(error)));
    if (indexPage?.directory === false) return { ticket: { ...indexPage, requestedLink: ticket.requestedLink }, fragment };
  }
  return { ticket, fragment };
}
