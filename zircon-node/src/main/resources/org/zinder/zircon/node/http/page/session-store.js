// The session that all tabs share. It is in localStorage and not in a cookie, because a browser sends cookies to every
// port of a host.

const SESSION_KEY = "zircon-tokens";

/** Returns {token, revocationToken}, or null while signed out. */
export function getSession() {
  return JSON.parse(localStorage.getItem(SESSION_KEY));
}

export function storeSession({ token, revocationToken }) {
  localStorage.setItem(SESSION_KEY, JSON.stringify({ token, revocationToken }));
}

export function discardSession() {
  localStorage.removeItem(SESSION_KEY);
  // The browser sends this event to the other tabs only.
  dispatchEvent(new StorageEvent("storage", { key: SESSION_KEY }));
}

/** Calls `listener` when any tab discards the session, even if this one was in the back-forward cache then. */
export function watchSessionEnd(listener) {
  addEventListener("storage", ({ key, newValue }) => [SESSION_KEY, null].includes(key) && !newValue && listener());
  addEventListener("pageshow", ({ persisted }) => persisted && !getSession() && listener());
}
