package org.zinder.zircon.node.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.text.Normalizer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The paths that a pasted path may stand for, after a messenger, a browser or a sentence has altered it. */
final class PastedPath {
    private static final Pattern TRAILING_CHARACTER =
            Pattern.compile("[\\s\\p{Z}\\p{Cf}\\p{Pe}\\p{Pf}\\p{So}\\uFE0F/\"'`>.,;:!?…。、，！？؟،؛۔।]");

    /** The zero-width joiner and non-joiner are part of the spelling of Persian and other languages. */
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cf}&&[^\\u200C\\u200D]]");

    private static final Pattern SPACE = Pattern.compile("\\p{Zs}");
    private static final Pattern EXTENSION = Pattern.compile("\\.\\d?\\p{Alpha}\\p{Alnum}*+");

    /** A space, or a dash or punctuation that needs none. A slash in the last word would continue the path instead. */
    private static final Pattern SENTENCE_REST =
            Pattern.compile("(?s)(" + TRAILING_CHARACTER + "{0,3}\\s|[—–…。、，！？；：])(.*\\s)?[^/\\s]*");

    /** Such text may be the rest of a longer name, as in "a.pdf copy.pdf", unless it has two words before its last. */
    private static final Pattern NAME_REST =
            Pattern.compile("(?s)(?!.*\\s\\p{L}+\\s+\\p{L}+\\s).*" + EXTENSION + TRAILING_CHARACTER + "*");

    /** Each extension may cost a lookup, so only the first ones can end the name. */
    private static final int MAX_EXTENSION_COUNT = 8;

    /** Each spelling costs a lookup in the network, so a longer run of punctuation is only tried as a whole. */
    private static final int MAX_KEPT_TRAILING_CHARACTERS = 3;

    private PastedPath() {}

    /** Starts with {@code path} itself, so that an exact match wins, and continues with the smallest changes. */
    static List<String> listSpellings(String path) {
        SequencedSet<String> spellings = new LinkedHashSet<>();
        for (String text : List.of(path, decodePercent(path))) {
            addPrefixes(text, spellings);
            addPrefixes(
                    SPACE.matcher(INVISIBLE_CHARACTER.matcher(text).replaceAll(""))
                            .replaceAll(" "),
                    spellings);
        }
        return List.copyOf(spellings);
    }

    /** The segments of one path may have different forms, if they were named on different systems. */
    static List<String> listNormalForms(String segment) {
        return Stream.of(
                        segment,
                        Normalizer.normalize(segment, Normalizer.Form.NFC),
                        Normalizer.normalize(segment, Normalizer.Form.NFD))
                .distinct()
                .toList();
    }

    private static void addPrefixes(String text, SequencedSet<String> spellings) {
        spellings.add(text);
        int end = text.length();
        while (end > 0
                && TRAILING_CHARACTER
                        .matcher(Character.toString(text.codePointBefore(end)))
                        .matches()) {
            end = text.offsetByCodePoints(end, -1);
        }
        int trailingCount = Math.min(text.codePointCount(end, text.length()), MAX_KEPT_TRAILING_CHARACTERS);
        for (int keptCount = trailingCount; keptCount >= 0; keptCount--) {
            spellings.add(text.substring(0, text.offsetByCodePoints(end, keptCount)));
        }
        // Only an extension shows where a name ends and a sentence continues: "Volume 2" must not open "Volume".
        EXTENSION
                .matcher(text)
                .results()
                .map(MatchResult::end)
                .limit(MAX_EXTENSION_COUNT)
                .filter(nameEnd ->
                        SENTENCE_REST.matcher(text.substring(nameEnd)).matches()
                                && !NAME_REST.matcher(text.substring(nameEnd)).matches())
                .toList()
                .reversed()
                .forEach(nameEnd -> spellings.add(text.substring(0, nameEnd)));
    }

    private static String decodePercent(String path) {
        try {
            return URLDecoder.decode(path.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException notEncoded) {
            return path;
        }
    }
}
