package org.zinder.zircon.testbed.history;

/**
 * A name that the workload publishes editions of.
 *
 * @param id the last segment of its URL
 * @param key the text of its private key
 */
record Name(String id, String key) {}
