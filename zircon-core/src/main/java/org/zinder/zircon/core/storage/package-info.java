/** What happens in a key's neighborhood: replica sets, inserts and the evidence for a not-found answer. */
@NullMarked
package org.zinder.zircon.core.storage;

import org.jspecify.annotations.NullMarked;
