package org.zinder.zircon.core.file;

/** A link and a path inside it, without leading or trailing slash. The path of the whole content is empty. */
public record LinkTarget(FileLink link, String path) {
    public static final int MAX_TEXT_LENGTH = 8192;

    /**
     * Parses {@code [zircon://]ID[/PATH]} as people paste it: in any case, wrapped over lines, quoted, or inside a
     * sentence. The path is literal text, not percent-encoded.
     *
     * @throws IllegalArgumentException with a message for the user that does not repeat the text
     */
    public static LinkTarget parse(String text) {
        PastedLink pasted = PastedLink.parse(text);
        return new LinkTarget(FileLink.decodeId(pasted.id()), pasted.path());
    }

    /**
     * As {@link #parse}, for a link that others will get. It refuses text after the link that may be meant as a path, since
     * ignoring that text would disclose a whole directory.
     */
    public static LinkTarget parseStrictly(String text) {
        PastedLink pasted = PastedLink.parse(text);
        if (!pasted.hasUnambiguousEnding()) {
            throw new IllegalArgumentException(
                    "the text after the link may be part of a path; give LINK or LINK/PATH by itself");
        }
        return new LinkTarget(FileLink.decodeId(pasted.id()), pasted.path());
    }

    /** False if {@code text} may be the first lines of a message with a wrapped link. */
    public static boolean hasCompleteId(String text) {
        return PastedLink.hasCompleteId(text);
    }

    /** The text that {@link #parse} reads as this target. A slash protects white space at the end of the path. */
    public String toUri() {
        return link.toUri() + (path.isEmpty() ? "" : "/" + path) + (path.equals(path.stripTrailing()) ? "" : "/");
    }

    /** Omits the path, so that no log line or exception message can contain a name. */
    @Override
    public String toString() {
        return "LinkTarget";
    }
}
