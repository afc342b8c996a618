package org.zinder.zircon.core.model;

import java.util.List;

/** A set of colors, with bit {@code i} set for the color of index {@code i}. */
public record ColorSet(int bits) {
    public static final ColorSet ALL = new ColorSet((1 << Color.COUNT) - 1);

    public ColorSet {
        if (bits >>> Color.COUNT != 0) {
            throw new IllegalArgumentException("color bits must be between 0 and 15, got " + bits);
        }
    }

    public static ColorSet of(Color color) {
        return new ColorSet(1 << color.getIndex());
    }

    public boolean contains(Color color) {
        return (bits >> color.getIndex() & 1) != 0;
    }

    public boolean containsAll(ColorSet other) {
        return (other.bits & ~bits) == 0;
    }

    public ColorSet without(Color color) {
        return new ColorSet(bits & ~(1 << color.getIndex()));
    }

    public int size() {
        return Integer.bitCount(bits);
    }

    public List<Color> toList() {
        return Color.ALL.stream().filter(this::contains).toList();
    }
}
