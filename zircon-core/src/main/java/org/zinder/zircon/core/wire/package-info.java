/**
 * The byte format of messages. Decoders accept any input: they return a valid message or throw {@link
 * MalformedMessageException}, and allocate no more than the input's size permits. Decoding a chunk hashes it, so every
 * hop knows the true key of the bytes that it received ({@code verified-bytes}).
 */
@NullMarked
package org.zinder.zircon.core.wire;

import org.jspecify.annotations.NullMarked;
