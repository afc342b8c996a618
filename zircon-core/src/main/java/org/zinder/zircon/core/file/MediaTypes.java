package org.zinder.zircon.core.file;

import java.net.URLConnection;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Media types by file name extension. */
final class MediaTypes {
    static final String BINARY = "application/octet-stream";

    /** Formats of an archive that the JDK's table lacks. */
    private static final Map<String, String> ADDITIONAL_TYPES = Map.of(
            "epub", "application/epub+zip",
            "djvu", "image/vnd.djvu",
            "avif", "image/avif",
            "mkv", "video/x-matroska",
            "m4v", "video/mp4",
            "ogv", "video/ogg",
            "vtt", "text/vtt",
            "srt", "text/plain");

    private MediaTypes() {}

    static String getForName(String name) {
        String extension = name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
        // The JDK parses its argument as a URL, where a # or ? in the name would hide the extension.
        String standardType = URLConnection.getFileNameMap().getContentTypeFor("name." + extension);
        return name.contains(".")
                ? ADDITIONAL_TYPES.getOrDefault(extension, Objects.requireNonNullElse(standardType, BINARY))
                : BINARY;
    }
}
