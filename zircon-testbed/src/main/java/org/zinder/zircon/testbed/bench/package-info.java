/**
 * Open-loop load on a running cluster, through the HTTP API. Latency runs from a request's scheduled start, every answer
 * is compared with the expected bytes, and a refusal or failure is an infinite wait. Each step writes a history file,
 * and a report is computed from histories alone, so that one host and many hosts are judged by the same code.
 */
@NullMarked
package org.zinder.zircon.testbed.bench;

import org.jspecify.annotations.NullMarked;
