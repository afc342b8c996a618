# The gateway

The HTTP API and the reader's page are part of the anonymity boundary: one TCP connection from a fetched document to
its author's server gives away the reader's address. Browser results are from headless Chromium 156. The tests have since
run in Firefox too; see [the page's viewers](page-viewers.md).

## Showing untrusted HTML and SVG

The first guess was that a strict Content Security Policy in a sandboxed frame is enough. It is not. The table counts
TCP connections to two loopback servers that `hostile.html` of the browser test points at: one only by
`rel=preconnect`, the other by everything else.

| Option | Preconnect | Other, on load | After a click on a link |
|---|---|---|---|
| No protection | 1 | 9, with 23 requests | more requests |
| `sandbox; default-src 'none'` as a top-level page | 2 | 2, with no request | the link's request |
| The same in a sandboxed frame under `default-src 'self'` | 1 | 2, with no request | nothing more |
| **Allowed nodes copied into that frame** | 0 | 0 | 0 |

`hostile.svg` leaks in the same three cases, and not in an `img` element. Two traps for the test: a server that logs
HTTP requests sees none of the policy's leaks, so the test counts connections; and preconnect did not fire in an
incognito context, so the test has a positive control for it.

The page parses HTML into an inert document and copies an allow list of elements and attributes. A sanitizer in the
node would have to serialize its result for the browser to parse again, and the two parsers can disagree. The frame's
policy remains as the second layer, and is the only one for URLs inside CSS. Raw files are always attachments, so no
navigation renders one.

Video needs the policy too. Chromium played an HLS playlist that was served as `video/mp4` without an extension, and
fetched its segment from the other server; `default-src 'self'` stopped that.

PDF is drawn by PDF.js, because the browser's own viewer has working links that the page cannot remove. That costs
10 MB in the distribution. Rendering in the node was rejected unmeasured: it puts a parser of hostile input into a
process that holds keys and has 160 MiB.

## Sign-in and tickets

| Option | Why not |
|---|---|
| The API token in the URL | It stays in the history, and can publish. |
| A cookie | It is sent to every port of the host, and with requests that a document triggers. |
| **A one-time code, exchanged for a read-only token in `localStorage`** | Chosen. Media elements cannot send it, hence tickets. |

A ticket holds its link in the node's memory for up to two idle hours, which is longer than one request. Tying it to an
open request instead would use up a browser's six connections per host with two or three tabs. While a ticket is in use
the node also keeps its manifest. Keeping the resolved path as well cut opening a file in a collection from
1,319-1,369 ms to 774-847 ms on `reference` (two runs each).

## Sign-out, sleep and restarts

The first sign-out waited for the node, so a hung node left the document on the screen. It cleared one tab. Each
`zircon open` also made a new session and overwrote the stored token, which stayed valid.

| Ending a session that the node cannot be told about yet | Why not |
|---|---|
| Send one `keepalive` request and forget the token | A dropped connection leaves the session and its tickets valid. |
| Keep the token until the node confirms | A signed-out browser still holds a token that can read. |
| End all browsers' sessions at any sign-out | It solves only the overwritten tokens. |
| **Keep a second token that can only revoke, and retry with it** | Chosen. A repeated sign-in returns the existing session, so there is only one. |

Reloading the tab would clear most thoroughly, but with a hung node the old document stays while the load waits. The page
clears itself instead, and replaces the link field, because no API clears an element's undo history.

`System.nanoTime` stops while a laptop sleeps, and the wall clock can be set back. Timeouts advance by the larger step of
the two. A clock that is set forward ends sessions early, which is the safe direction.

A restarted node has a new API port, which the old tab cannot find. Reusing the previous port was rejected: the session
has ended anyway, so the user runs `zircon open` in both cases, and a stable origin lets a program that takes the port in
between install a service worker on it. The page now tells a closed port from a timeout and says what to run.

## The server

| 300 more idle servers in one JVM | Threads | Descriptors |
|---|---|---|
| `jdk.httpserver` | +596 | +900 |
| **Netty on two shared event loops** | 0 | +300 |

Netty also reports a disconnect while a handler waits for the network, and lets the handler decide on `100 Continue`.
Handlers block on virtual threads. A 300 MB file streams from an in-memory network at 634-982 MB/s (three runs), about 50
times a `reference` downlink, so the server was not tuned further.

## Page operations

Milliseconds from Enter to the first paint of the content, as the range of two or three runs. The machine had 32 cores.
Its load average was about 20 for the in-memory column, and 75 to 145 for all `reference` figures, which are from
30 node processes on it. Those are therefore pessimistic.

| Operation | In-memory network | `reference` |
|---|---|---|
| Text, 1 kB; 104 MB | 71-96; 113-159 | |
| HTML, 3 kB; 9.6 MB | 82-93; 290-340 | 596-642 for 3 kB |
| PDF, 33 kB; 936 kB | 309-481; 429-490 | 1,581-1,811 for 33 kB |
| Image, 52 kB | 86-116 | 783-956 |
| First rows of 17 entries; of 100,007 | 99-100; 217-464 | 1,791-2,343 for 100,007 |
| The rest of the 100,007 entries | 57-269 more | 3,015-3,532 more |
| Filter of 17 entries; of 100,007 | 42-53; 51-101 | 116-187 for 100,007 |

The worst gap was the 9.6 MB HTML file, at 2,410-3,692 ms. `content-visibility: auto` gave only 2,183-2,474. Painting
after every 2,000 nodes gave the figure in the table.

## Video

A 302 MB H.264 file at 4 Mbit/s with a key frame every 2 s, on the same saturated `reference` cluster. Each start is at
another node; all but the first may hit path caches. A seek ends when playback advances at the new position.

| Transfer layer | Start, s | Seek, s |
|---|---|---|
| Read-ahead at once | median 2.7, 1.8-5.0 (17 runs) | median 3.3, 0.2-7.6 (51) |
| Read-ahead only after the first megabyte | median 1.8, 1.7-6.4 (5 runs) | median 4.0, 3.2-8.0 (15) |

The rows were not run alternately and the load varied, so their difference is weak evidence. **Seeks miss the goal of
3 s.** With read-ahead at once, an open-ended range gave its first byte after 0.5-1.4 s and its first megabyte after
2.2-4.3 s, and mostly the second within 0.2 s more: the first megabyte waited for a late chunk. A seek in the browser
also decodes from the previous key frame, up to a megabyte earlier, so the slow start may end too early for it. That
guess is untested.

In three runs, 6 of the 30 processes were killed with SIGKILL 0.5, 0.5 and 5 s after playback began, with 2.3, 6.7 and
15.7 s buffered. Each played the next 90 s in 90 s, with no `waiting` event.
