package org.zinder.zircon.node.http;

/** The bearer token that a route requires, weakest first. */
enum Access {
    /** None: the route serves the page itself, or checks a code or ticket of its own. */
    PUBLIC,
    /** A browser session's token, or the API token. */
    READ,
    /** The API token. */
    FULL
}
