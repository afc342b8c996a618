package org.zinder.zircon.core.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/** What the root says about the content. The name is one safe path segment, or empty. */
public record Metadata(ContentKind kind, String name, String mediaType) {
    /** Holds the 255 UTF-16 code units that macOS and Windows allow. */
    public static final int MAX_NAME_BYTES = 765;

    public static final int MAX_MEDIA_TYPE_LENGTH = 127;

    private static final Pattern MEDIA_TYPE = Pattern.compile("[\\w.+-]+/[\\w.+-]+(;[ -~]*)?");

    public Metadata {
        if (name.getBytes(UTF_8).length > MAX_NAME_BYTES || !(name.isEmpty() || EntryPaths.isValidSegment(name))) {
            throw new IllegalArgumentException("name must have at most " + MAX_NAME_BYTES
                    + " bytes, contain no slash or control character, and differ from . and ..");
        }
        if (mediaType.length() > MAX_MEDIA_TYPE_LENGTH
                || !MEDIA_TYPE.matcher(mediaType).matches()) {
            throw new IllegalArgumentException(
                    "mediaType must have the form type/subtype and at most " + MAX_MEDIA_TYPE_LENGTH + " characters");
        }
    }

    /** Derives the media type from the extension of {@code name}. */
    public static Metadata ofFile(String name) {
        return new Metadata(ContentKind.FILE, name, MediaTypes.getForName(name));
    }

    public static Metadata ofDirectory(String name) {
        return new Metadata(ContentKind.DIRECTORY, name, MediaTypes.BINARY);
    }

    /** Omits the name, so that no log line or exception message can contain it. */
    @Override
    public String toString() {
        return "Metadata";
    }
}
