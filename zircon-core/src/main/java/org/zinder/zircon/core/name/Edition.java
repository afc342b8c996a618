package org.zinder.zircon.core.name;

import org.zinder.zircon.core.file.FileLink;

/**
 * One state of a name.
 *
 * @param number counts from 1
 * @param link the permanent link of the content, which is never a name
 */
public record Edition(long number, FileLink link) {
    public static final long MAX_NUMBER = 1L << 32;

    public Edition {
        if (number < 1 || number > MAX_NUMBER) {
            throw new IllegalArgumentException("an edition's number is from 1 to " + MAX_NUMBER + ", got " + number);
        }
        requirePermanent(link);
    }

    static void requirePermanent(FileLink link) {
        if (link.isName()) {
            throw new IllegalArgumentException("an edition needs the link of a file or directory, got that of a name");
        }
    }
}
