// Calls to the node. The session token is in localStorage and not in a cookie, because a browser sends cookies to
// every port of a host.

const TOKEN_KEY = "zircon-session";
const MAX_ATTEMPT_COUNT = 4;

/** Dispatches "signedout" when the node rejects the session token. */
export const sessionEvents = new EventTarget();

export function isSignedIn() {
  return localStorage.getItem(TOKEN_KEY) !== null;
}

/** Exchanges a one-time code for a session, and returns the link that `zircon open` attached to the code. */
export async function signIn(code) {
  const session = await requestJson("/v1/sessions", { method: "POST", json: { code } });
  localStorage.setItem(TOKEN_KEY, session.token);
  return session.link;
}

export async function signOut() {
  const revocation = request("/v1/sessions", { method: "DELETE" });
  localStorage.removeItem(TOKEN_KEY);
  await revocation;
}

/** Returns the metadata of a file or collection and a ticket URL, which needs no header and contains no link. */
export function createTicket(link, path, signal) {
  return requestJson("/v1/tickets", { method: "POST", json: { link, path }, signal });
}

export function encodePath(path) {
  return path.split("/").map(encodeURIComponent).join("/");
}

export async function requestJson(url, options) {
  return (await request(url, options)).json();
}

/** Retries 503 up to MAX_ATTEMPT_COUNT times. Throws an Error whose message can be shown to the user. */
export async function request(url, { method = "GET", json, headers = {}, signal } = {}) {
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(url, {
      method,
      signal,
      headers: { ...headers, Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}` },
      body: json && JSON.stringify(json),
    }).catch((cause) => {
      throw new Error("The node does not answer. Check that “zircon node” is still running.", { cause });
    });
    if (response.ok) return response;
    if (response.status === 401) {
      localStorage.removeItem(TOKEN_KEY);
      sessionEvents.dispatchEvent(new Event("signedout"));
    }
    if (response.status !== 503 || attempt === MAX_ATTEMPT_COUNT) {
      const { detail } = await response.json();
      throw new Error(`${detail[0].toUpperCase()}${detail.slice(1)}.`);
    }
    await sleep(1000 * Number(response.headers.get("Retry-After")));
  }
}

export function sleep(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
