package org.zinder.zircon.core.file;

/** A link and a path inside it, without leading or trailing slash. The path of the whole content is empty. */
public record LinkTarget(FileLink link, String path) {
    public static final int MAX_TEXT_LENGTH = 8192;

    private static final String OPENING_DELIMITERS = "\"'`<([{“‘«";
    private static final String CLOSING_DELIMITERS = "\"'`>)]}”’»";
    private static final String SCHEME = "zircon:";

    /**
     * Parses {@code [zircon://]ID[/PATH]} as people paste it: in any case, wrapped over lines, quoted, or followed by
     * punctuation. The path is literal text, not percent-encoded.
     *
     * @throws IllegalArgumentException with a message for the user that does not repeat the text
     */
    public static LinkTarget parse(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new IllegalArgumentException(
                    "a link has at most " + MAX_TEXT_LENGTH + " characters, got " + text.length());
        }
        int idStart = findIdStart(text);
        String id = extractId(text, idStart);
        if (id.length() != FileLink.ID_LENGTH) {
            throw new IllegalArgumentException("the link is damaged: expected " + FileLink.ID_LENGTH
                    + " letters and digits after " + FileLink.SCHEME_PREFIX + ", got " + id.length());
        }
        int pathStart = text.indexOf('/', idStart);
        String leadingText = text.substring(0, skipSeparators(text, 0));
        String path = pathStart < 0 ? "" : extractPath(text.substring(pathStart + 1), leadingText);
        return new LinkTarget(FileLink.decodeId(id), path);
    }

    /** False if {@code text} may be the first lines of a wrapped link. */
    public static boolean hasCompleteId(String text) {
        return extractId(text, findIdStart(text)).length() >= FileLink.ID_LENGTH;
    }

    private static int findIdStart(String text) {
        int start = skipSeparators(text, 0);
        boolean hasScheme = text.regionMatches(true, start, SCHEME, 0, SCHEME.length());
        return hasScheme ? skipSeparators(text, start + SCHEME.length()) : start;
    }

    private static int skipSeparators(String text, int start) {
        int index = start;
        while (index < text.length() && !Character.isLetterOrDigit(text.charAt(index))) {
            index++;
        }
        return index;
    }

    /** Drops all but letters and digits. The checksum decides whether what remains is the original id. */
    private static String extractId(String text, int idStart) {
        StringBuilder id = new StringBuilder();
        for (int index = idStart; index < text.length() && text.charAt(index) != '/'; index++) {
            if (text.charAt(index) < 128 && Character.isLetterOrDigit(text.charAt(index))) {
                id.append(text.charAt(index));
            }
        }
        return id.toString();
    }

    /** A name may end in punctuation, so only a delimiter that was opened before the link ends the path. */
    private static String extractPath(String text, String leadingText) {
        String path = text;
        for (int index = 0; index < leadingText.length(); index++) {
            int delimiterIndex = OPENING_DELIMITERS.indexOf(leadingText.charAt(index));
            int end = delimiterIndex < 0 ? -1 : path.lastIndexOf(CLOSING_DELIMITERS.charAt(delimiterIndex));
            path = end < 0 ? path : path.substring(0, end);
        }
        path = path.stripTrailing();
        return path.endsWith("/") ? path.substring(0, path.length() - 1) : path;
    }

    /** Omits the path, so that no log line or exception message can contain a name. */
    @Override
    public String toString() {
        return "LinkTarget";
    }
}
