/**
 * The byte format of messages. Decoders accept any input: they return a valid message or throw {@link
 * MalformedMessageException}, and allocate no more than the input's size permits. Decoding a chunk hashes it, so every
 * hop knows the true key of the bytes that it received ({@code verified-bytes}).
 *
 * <p>A later version may append fields and assign new tags. So a query, an operation or an answer is always the last
 * field of what contains it, and decoders ignore trailing bytes and map unknown tags to placeholders.
 */
@NullMarked
package org.zinder.zircon.core.wire;

import org.jspecify.annotations.NullMarked;
