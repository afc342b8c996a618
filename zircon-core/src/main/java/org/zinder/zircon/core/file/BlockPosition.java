package org.zinder.zircon.core.file;

/** A data chunk of the tree: level 0 is the content, and higher levels are index blocks. */
public record BlockPosition(int level, long index) {
    public static final BlockPosition ROOT = new BlockPosition(0xff, 0);
}
