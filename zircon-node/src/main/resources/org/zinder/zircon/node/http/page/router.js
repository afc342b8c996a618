// Shows links, and ties them to the browser's history. A history entry holds only a random id, and the route that it
// stands for stays in memory.
//
// A target is {link, path, fragment?, prefersIndexPage?, directory?}. `path` is relative to `link`. `prefersIndexPage`
// shows a directory's index page instead of its listing. `directory` is the target's ticket, if it is known.
// A route is a target with a `state`, in which its view keeps its position, and a `cache` for large data.
// A view's context is {state, cache, fragment, navigate(target), navigateUp(path), reload(), signal}.

import { createTicket } from "./api.js";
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
  #controller = new AbortController();
  #container;
  #onRoute;

  /** `onRoute(route)` is called before each view, with undefined if there is none. */
  constructor(container, onRoute) {
    this.#container = container;
    this.#onRoute = onRoute;
  }

  navigate(target) {
    const id = Math.random();
    this.#routesById.set(id, { state: {}, cache: {}, ...target });
    if (this.#routesById.size > MAX_ROUTE_COUNT) this.#routesById.delete(this.#routesById.keys().next().value);
    history.pushState(id, "");
    this.showCurrentRoute();
  }

  clearRoutes() {
    this.#routesById.clear();
    this.showCurrentRoute();
  }

  async showCurrentRoute() {
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    const route = this.#useRoute(history.state);
    this.#onRoute(route);
    if (route === undefined) return this.#container.replaceChildren();
    this.#container.replaceChildren(createNotice("", "Fetching through anonymous tunnels…"));
    const reload = () => this.showCurrentRoute();
    try {
      const { ticket, fragment } = route.directory ? { ticket: route.directory } : await resolveTarget(route, signal);
      signal.throwIfAborted();
      if (ticket.directory) route.directory = ticket;
      const card = createElement("div", { className: "card column" });
      this.#container.replaceChildren(card);
      (ticket.directory ? showDirectory : showFile)(card, ticket, {
        state: route.state, cache: route.cache, fragment, reload, signal,
        navigate: (target) => this.navigate({ ...target, referrer: route.directory?.path }),
        navigateUp: (path) => this.#returnToDirectory(ticket.link, ticket.directory ? path : route.referrer ?? path),
      });
    } catch (error) {
      if (signal.aborted) return;
      this.#container.replaceChildren(
        createNotice("error", error.message, " ", createButton("Try again", reload, { className: "plain" })));
    }
  }

  /** Shows the directory as the user last left it. */
  #returnToDirectory(link, path) {
    const visited = [...this.#routesById.values()]
      .findLast(({ directory }) => directory?.link === link && directory.path === path);
    this.navigate({ link, path, ...visited, state: { ...visited?.state }, cache: { ...visited?.cache } });
  }

  #useRoute(id) {
    const route = this.#routesById.get(id);
    if (this.#routesById.delete(id)) this.#routesById.set(id, route);
    for (const older of [...this.#routesById.values()].slice(0, -MAX_CACHE_COUNT)) older.cache = {};
    return route;
  }
}

async function resolveTarget({ link, path, fragment, prefersIndexPage }, signal) {
  let ticket;
  try {
    ticket = await createTicket(link, path, signal);
  } catch (error) {
    // A name may contain "#", so in pasted text it starts a fragment only if no such name exists.
    const index = link.lastIndexOf("#");
    if (index < 0 || ![400, 404].includes(error.status)) throw error;
    return resolveTarget({ link: link.slice(0, index), path, fragment: decodeComponent(link.slice(index + 1)) }, signal);
  }
  for (const name of ticket.directory && prefersIndexPage ? INDEX_PAGE_NAMES : []) {
    const indexPage = await createTicket(ticket.link, ticket.path === "" ? name : `${ticket.path}/${name}`, signal)
      .catch((error) => (error.status === 404 ? null : Promise.reject(error)));
    if (indexPage?.directory === false) return { ticket: indexPage, fragment };
  }
  return { ticket, fragment };
}
