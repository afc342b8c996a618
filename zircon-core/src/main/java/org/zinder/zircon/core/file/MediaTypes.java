package org.zinder.zircon.core.file;

import static java.util.Map.entry;

import java.util.Locale;
import java.util.Map;

/** Media types by file name extension. A fixed table gives a name the same type on every node and every JDK. */
final class MediaTypes {
    static final String BINARY = "application/octet-stream";

    private static final Map<String, String> TYPES_BY_EXTENSION = Map.ofEntries(
            entry("txt", "text/plain"),
            entry("srt", "text/plain"),
            entry("md", "text/markdown"),
            entry("csv", "text/csv"),
            entry("html", "text/html"),
            entry("htm", "text/html"),
            entry("css", "text/css"),
            entry("js", "text/javascript"),
            entry("vtt", "text/vtt"),
            entry("xhtml", "application/xhtml+xml"),
            entry("xml", "application/xml"),
            entry("json", "application/json"),
            entry("pdf", "application/pdf"),
            entry("epub", "application/epub+zip"),
            entry("rtf", "application/rtf"),
            entry("odt", "application/vnd.oasis.opendocument.text"),
            entry("doc", "application/msword"),
            entry("docx", "application/vnd.openxmlformats-officedocument.wordprocessingml.document"),
            entry("zip", "application/zip"),
            entry("gz", "application/gzip"),
            entry("tar", "application/x-tar"),
            entry("png", "image/png"),
            entry("jpg", "image/jpeg"),
            entry("jpeg", "image/jpeg"),
            entry("gif", "image/gif"),
            entry("webp", "image/webp"),
            entry("avif", "image/avif"),
            entry("bmp", "image/bmp"),
            entry("svg", "image/svg+xml"),
            entry("tif", "image/tiff"),
            entry("tiff", "image/tiff"),
            entry("djvu", "image/vnd.djvu"),
            entry("mp3", "audio/mpeg"),
            entry("m4a", "audio/mp4"),
            entry("aac", "audio/aac"),
            entry("flac", "audio/flac"),
            entry("wav", "audio/wav"),
            entry("ogg", "audio/ogg"),
            entry("oga", "audio/ogg"),
            entry("opus", "audio/ogg"),
            entry("mp4", "video/mp4"),
            entry("m4v", "video/mp4"),
            entry("webm", "video/webm"),
            entry("mkv", "video/x-matroska"),
            entry("mov", "video/quicktime"),
            entry("avi", "video/x-msvideo"),
            entry("mpg", "video/mpeg"),
            entry("mpeg", "video/mpeg"),
            entry("ogv", "video/ogg"));

    private MediaTypes() {}

    static String getForName(String name) {
        String extension = name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
        return name.contains(".") ? TYPES_BY_EXTENSION.getOrDefault(extension, BINARY) : BINARY;
    }
}
