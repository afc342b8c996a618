package org.zinder.zircon.core.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An iterator whose steps may fetch pages. */
@FunctionalInterface
public interface Cursor<T> {
    /** The next element, or null at the end. */
    @Nullable
    T readNext() throws IOException;

    static <T> Cursor<T> of(Iterable<T> elements) {
        return ofIterator(elements.iterator());
    }

    static <T> Cursor<T> ofIterator(Iterator<T> iterator) {
        return () -> iterator.hasNext() ? iterator.next() : null;
    }

    default Cursor<T> filter(Predicate<T> predicate) {
        return () -> {
            T element = readNext();
            while (element != null && !predicate.test(element)) {
                element = readNext();
            }
            return element;
        };
    }

    default <R> Cursor<R> map(Function<T, R> mapper) {
        return () -> {
            T element = readNext();
            return element == null ? null : mapper.apply(element);
        };
    }

    default Cursor<T> limit(long maxCount) {
        long[] count = {0};
        return () -> count[0]++ < maxCount ? readNext() : null;
    }

    /** The elements of this cursor, which must return null repeatedly at its end, and then those of {@code next}. */
    default Cursor<T> concat(Cursor<T> next) {
        return () -> {
            T element = readNext();
            return element == null ? next.readNext() : element;
        };
    }

    default void forEach(Consumer<T> action) throws IOException {
        for (T element = readNext(); element != null; element = readNext()) {
            action.accept(element);
        }
    }

    default List<T> readUpTo(int maxCount) throws IOException {
        List<T> elements = new ArrayList<>();
        for (T element; elements.size() < maxCount && (element = readNext()) != null; ) {
            elements.add(element);
        }
        return elements;
    }

    default List<T> readAll() throws IOException {
        return readUpTo(Integer.MAX_VALUE);
    }
}
