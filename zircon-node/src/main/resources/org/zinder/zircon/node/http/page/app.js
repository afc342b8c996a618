// Sign-in and navigation. A history entry holds only a random id, and the link that it stands for stays in memory.

import { createTicket } from "./api.js";
import { Collection } from "./collection.js";
import { createElement, createNotice } from "./dom.js";
import { createFileView } from "./file-view.js";
import { LinkField } from "./link-field.js";
import { getSession, watchSessionEnd } from "./session-store.js";
import { deliverSignOuts, signIn, signOut } from "./sign-in.js";
import { pollStatus } from "./status.js";

const MAX_HISTORY_SIZE = 200;

const getElement = (id) => document.getElementById(id);
const routesById = new Map();
const linkField = new LinkField(getElement("link-form"), (link) => navigate({ link, path: "" }));
let viewController = new AbortController();
let statusController = new AbortController();
let collection = null;

function showSection(name) {
  for (const id of ["sign-in", "reader", "status"]) getElement(id).hidden = id !== name;
  for (const id of ["reader", "status"]) getElement(`show-${id}`).ariaCurrent = id === name ? "page" : null;
  getElement("navigation").hidden = name === "sign-in";
}

function closeCollection() {
  collection?.close();
  collection = null;
}

function showSignIn(reason) {
  statusController.abort();
  routesById.clear();
  showRoute(undefined);
  linkField.discardUndoHistory();
  getElement("status").replaceChildren();
  getElement("sign-in-reason").textContent = reason;
  showSection("sign-in");
}

/** `route` is {link, path}, where `path` is relative to the link. */
function navigate(route) {
  const id = Math.random();
  routesById.set(id, route);
  if (routesById.size > MAX_HISTORY_SIZE) routesById.delete(routesById.keys().next().value);
  history.pushState(id, "");
  showRoute(route);
}

async function showRoute(route) {
  viewController.abort();
  const { signal } = (viewController = new AbortController());
  const content = getElement("content");
  getElement("welcome").hidden = route !== undefined;
  linkField.showLink(route?.link ?? "");
  if (route === undefined) {
    closeCollection();
    content.replaceChildren();
    return;
  }
  content.replaceChildren(createNotice("", "Fetching through anonymous tunnels…"));
  try {
    const view = await createView(route, signal);
    if (signal.aborted) return;
    content.replaceChildren(view);
    collection?.restoreScroll();
  } catch (error) {
    if (signal.aborted) return;
    const retry = createElement("button", { className: "plain", onclick: () => showRoute(route) }, "Try again");
    content.replaceChildren(createNotice("error", error.message, " ", retry));
  }
}

async function createView({ link, path }, signal) {
  if (collection?.link === link && collection.hasDirectory(path)) return collection.showDirectory(path);
  const file = await createTicket(link, path, signal);
  const openPath = (target) => navigate({ link: file.link, path: target });
  if (file.directory || file.link !== collection?.link) closeCollection();
  if (!file.directory) return createFileView(file, openPath, signal);
  collection = new Collection(file, openPath);
  return collection.showDirectory(file.path);
}

async function start() {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  history.replaceState(null, "", "/");
  let link = null;
  try {
    if (code) link = await signIn(code);
  } catch (error) {
    if (!getSession()) return showSignIn(error.message);
  }
  if (!getSession()) return showSignIn("");
  showSection("reader");
  statusController.abort();
  statusController = new AbortController();
  pollStatus(getElement("status"), getElement("health"), statusController.signal);
  if (link) navigate({ link, path: "" });
  else linkField.focus();
}

getElement("show-reader").onclick = () => showSection("reader");
getElement("show-status").onclick = () => showSection("status");
getElement("sign-out").onclick = signOut;
watchSessionEnd(() => showSignIn("You are signed out."));
deliverSignOuts();
addEventListener("popstate", (event) => (location.hash ? start() : showRoute(routesById.get(event.state))));
start();
