/**
 * The local HTTP API and the reader's web page. This package is part of the anonymity boundary: fetched content can
 * contact no other host and cannot call the API, and nothing here logs a request ({@code no-traces}).
 */
@NullMarked
package org.zinder.zircon.node.http;

import org.jspecify.annotations.NullMarked;
