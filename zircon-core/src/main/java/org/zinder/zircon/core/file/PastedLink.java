package org.zinder.zircon.core.file;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The id and the path of a link in a message. The id's checksum tells it from the words around it.
 *
 * @param trailingText what follows the id and the path
 */
record PastedLink(String id, String path, String trailingText) {
    private static final String OPENING_DELIMITERS = "\"'`<([{“‘«「『（【《〈*_";
    private static final String CLOSING_DELIMITERS = "\"'`>)]}”’»」』）】》〉*_";
    /** These mark emphasis only directly before the link. Otherwise they may be a bullet. */
    private static final Pattern DETACHED_EMPHASIS = Pattern.compile("[*_](?=\\S*\\s)");

    private static final Pattern WORD = Pattern.compile("\\p{Alnum}+");
    private static final Pattern SCHEME = Pattern.compile("(?i)zircon:\\P{Alnum}*+");

    /** The slash of a closing tag starts no path, and neither do slashes between spaces. */
    private static final Pattern PATH_SEPARATOR = Pattern.compile("[^\\p{L}\\p{N}/]*+(?<![<\\[])(?!(?<= )/+\\s)/");

    /** A backslash starts no path after a sentence's punctuation, before a space, or in an escape of JSON or Markdown. */
    private static final Pattern MALFORMED_PATH = Pattern.compile(
            "[^\\p{L}\\p{N}\\s]*?(?i:%(25)?(2F|5C))\\S" + "|[\"'`’”]*\\\\(?!(r\\\\n|n)?\"|[.,!>)\\]\\\\]+(\\s|$))\\S");

    /** Punctuation that closes a quote or a sentence, and then nothing or a separate word. */
    private static final Pattern UNAMBIGUOUS_ENDING =
            Pattern.compile("(?sU)[\\s\\p{Cf}\\p{Pe}\\p{Pf}\"'`>*_.,;:!?。]*+((?<=\\s)[\\p{L}\\p{N}].*)?");

    private static final Pattern WEB_ADDRESS = Pattern.compile("(?i)\\b(https?://|www\\.)");
    private static final Pattern OTHER_NETWORK = Pattern.compile("(?i)\\w://|\\b(magnet:|freenet:|(CHK|SSK|USK|KSK)@)");

    /** A shorter word without a scheme is not reported as a damaged id. */
    private static final int MIN_DAMAGED_ID_LENGTH = 80;

    /** The words from {@code start} to {@code end} of a text, joined. */
    private record Candidate(String id, int start, int end) {}

    /** @throws IllegalArgumentException with a message for the user that does not repeat the text */
    static PastedLink parse(String text) {
        if (text.length() > LinkTarget.MAX_TEXT_LENGTH) {
            throw new IllegalArgumentException(
                    "a link has at most " + LinkTarget.MAX_TEXT_LENGTH + " characters, got " + text.length());
        }
        List<Candidate> links = findValidIds(text);
        if (links.isEmpty()) {
            throw new IllegalArgumentException(describeMissingLink(text));
        }
        Candidate link = links.getFirst();
        Matcher separator = PATH_SEPARATOR.matcher(text).region(link.end(), text.length());
        if (separator.lookingAt()) {
            String remainder = text.substring(separator.end());
            int pathEnd = findPathEnd(remainder, findOpeningText(text, link));
            String path = remainder.substring(0, pathEnd).stripTrailing();
            return new PastedLink(
                    link.id(),
                    path.endsWith("/") ? path.substring(0, path.length() - 1) : path,
                    remainder.substring(pathEnd));
        }
        if (MALFORMED_PATH.matcher(text).region(link.end(), text.length()).lookingAt()) {
            throw new IllegalArgumentException("the path after a link must start with /, not with \\, %2F or %5C");
        }
        if (links.stream().anyMatch(other -> !other.id().equalsIgnoreCase(link.id()))) {
            throw new IllegalArgumentException("the text has " + links.size() + " links; give one at a time");
        }
        return new PastedLink(link.id(), "", text.substring(link.end()));
    }

    /** Whether {@link #trailingText} cannot be a path with another separator, or the rest of one. */
    boolean hasUnambiguousEnding() {
        return UNAMBIGUOUS_ENDING.matcher(trailingText).matches();
    }

    static boolean hasCompleteId(String text) {
        return !findValidIds(text).isEmpty()
                || findDamagedId(text)
                        .filter(id -> id.length() >= FileLink.ID_LENGTH)
                        .isPresent();
    }

    private static List<Candidate> findValidIds(String text) {
        return WORD.matcher(text)
                .results()
                .map(word -> joinWords(text, word.start()))
                .filter(candidate -> FileLink.hasValidChecksum(candidate.id()))
                .toList();
    }

    /** An id may be wrapped, with quoting marks or hyphens at the line breaks. */
    private static Candidate joinWords(String text, int start) {
        int slashIndex = text.indexOf('/', start);
        Matcher word = WORD.matcher(text).region(start, slashIndex < 0 ? text.length() : slashIndex);
        StringBuilder id = new StringBuilder();
        int end = start;
        while (id.length() < FileLink.ID_LENGTH && word.find()) {
            id.append(word.group());
            end = word.end();
        }
        return new Candidate(id.toString(), start, end);
    }

    private static Optional<String> findDamagedId(String text) {
        return SCHEME.matcher(text)
                .results()
                .filter(scheme -> scheme.group().contains("/"))
                .map(scheme -> joinWords(text, scheme.end()).id())
                .findFirst()
                .or(() -> WORD.matcher(text)
                        .results()
                        .filter(word -> word.group().length() >= MIN_DAMAGED_ID_LENGTH
                                && !OTHER_NETWORK.matcher(text).find())
                        .map(word -> joinWords(text, word.start()).id())
                        .findFirst());
    }

    private static String describeMissingLink(String text) {
        Optional<String> damagedId = findDamagedId(text);
        if (damagedId.isPresent()) {
            int length = damagedId.get().length();
            return "the link is damaged: "
                    + (length == FileLink.ID_LENGTH
                            ? "its checksum does not match, so it has a typo"
                            : "expected " + FileLink.ID_LENGTH + " letters and digits after " + FileLink.SCHEME_PREFIX
                                    + ", got " + length)
                    + "; copy the whole link again";
        }
        String advice = "; ask the sender for a link that starts with " + FileLink.SCHEME_PREFIX;
        if (WEB_ADDRESS.matcher(text).find()) {
            return "this is a web address, which Zircon Vault cannot open and a browser opens without anonymity"
                    + advice;
        }
        if (OTHER_NETWORK.matcher(text).find()) {
            return "this is a link of another kind of network, which Zircon Vault cannot open" + advice;
        }
        return "the text has no link, or a damaged one; paste " + FileLink.SCHEME_PREFIX + " and the "
                + FileLink.ID_LENGTH + " letters and digits after it";
    }

    /** The punctuation before the link, without that which is attached to a previous word. */
    private static String findOpeningText(String text, Candidate link) {
        int end = SCHEME.matcher(text)
                .results()
                .filter(scheme -> scheme.end() == link.start())
                .mapToInt(scheme -> scheme.start())
                .findFirst()
                .orElse(link.start());
        int start = end;
        while (start > 0 && !Character.isLetterOrDigit(text.charAt(start - 1))) {
            start--;
        }
        String punctuation =
                DETACHED_EMPHASIS.matcher(text.substring(start, end)).replaceAll("");
        return start == 0 ? punctuation : punctuation.replaceFirst("^\\S*\\s", "");
    }

    /** A name may end in punctuation, so only a delimiter that was opened before the link ends the path. */
    private static int findPathEnd(String text, String openingText) {
        String path = text;
        for (int index = 0; index < openingText.length(); index++) {
            int delimiterIndex = OPENING_DELIMITERS.indexOf(openingText.charAt(index));
            int end = delimiterIndex < 0 ? -1 : path.lastIndexOf(CLOSING_DELIMITERS.charAt(delimiterIndex));
            path = end < 0 ? path : path.substring(0, end);
        }
        return path.length();
    }

    /** Omits the values, so that no log line or exception message can contain a link. */
    @Override
    public String toString() {
        return "PastedLink";
    }
}
