package org.zinder.zircon.core.model;

import java.util.List;

/** One of four disjoint classes of nodes. A reader's tunnel starts in its own color, which never sees its keys. */
public enum Color {
    RED,
    GREEN,
    BLUE,
    YELLOW;

    public static final int COUNT = 4;
    public static final List<Color> ALL = List.of(values());

    /** The position of this color in {@link #ALL}, on the wire and in certificates. */
    @SuppressWarnings("EnumOrdinal")
    public int getIndex() {
        return ordinal();
    }
}
