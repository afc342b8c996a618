// Starts the page, and switches between sign-in, reading and status.

import { requestJson } from "./api.js";
import { LinkField } from "./link-field.js";
import { Router } from "./router.js";
import { getSession, watchSessionEnd } from "./session-store.js";
import { deliverSignOuts, signIn, signOut } from "./sign-in.js";
import { pollStatus } from "./status.js";

const getElement = (id) => document.getElementById(id);
const linkField = new LinkField(getElement("link-form"), openLink);
const router = new Router(getElement("content"), (route) => {
  getElement("welcome").hidden = route !== undefined;
  linkField.showLink(route?.link ?? "");
});
let sessionController = new AbortController();

function showSection(name) {
  for (const id of ["sign-in", "reader", "status"]) getElement(id).hidden = id !== name;
  for (const id of ["reader", "status"]) getElement(`show-${id}`).ariaCurrent = id === name ? "page" : null;
  for (const id of ["navigation", "link-form"]) getElement(id).hidden = name === "sign-in";
}

function openLink(link) {
  showSection("reader");
  router.navigate({ link, path: "" });
}

function showSignIn(reason) {
  sessionController.abort();
  router.clearRoutes();
  linkField.discardUndoHistory();
  Object.assign(getElement("show-home"), { hidden: true, onclick: null });
  getElement("status").replaceChildren();
  getElement("sign-in-reason").textContent = reason;
  showSection("sign-in");
}

async function startSession() {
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
  sessionController.abort();
  sessionController = new AbortController();
  pollStatus(getElement("status"), getElement("health"), sessionController.signal);
  if (link) openLink(link);
  else linkField.focus();
  await loadHomeLink(sessionController.signal);
}

/** Opens the invite's home link, if it has one and the user has opened nothing yet. */
async function loadHomeLink(signal) {
  const home = await requestJson("/v1/home", { signal }).catch(() => null);
  if (home === null) return;
  Object.assign(getElement("show-home"), { hidden: false, onclick: () => openLink(home.link) });
  if (history.state === null) openLink(home.link);
}

/** The first click of a double click can replace the view, and the second must not act on what took its position. */
function ignoreDoubleClicksAcrossViews() {
  let firstTarget = null;
  addEventListener("click", (event) => {
    if (event.detail <= 1) firstTarget = event.target;
    if (firstTarget?.isConnected) return;
    event.stopPropagation();
    event.preventDefault();
  }, { capture: true });
}

getElement("show-reader").onclick = () => showSection("reader");
getElement("show-status").onclick = () => showSection("status");
getElement("sign-out").onclick = signOut;
watchSessionEnd(() => showSignIn("You are signed out."));
addEventListener("popstate", () => (location.hash ? startSession() : router.showCurrentRoute()));
ignoreDoubleClicksAcrossViews();
deliverSignOuts();
startSession();
