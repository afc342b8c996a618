package org.zinder.zircon.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.Normalizer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubstringPrefilterTest {
    @ParameterizedTest
    @CsvSource({"notes, Historia.pdf", "13, Правда №12.pdf", "وثائق, مكتبات.pdf", "楼红, 红楼梦.pdf"})
    void textWithoutTheTermIsRejected(String term, String text) {
        assertThat(FoldingAnalyzer.INSTANCE.createPrefilter(term)).rejects(text);
    }

    @Test
    void textWithAnyCharacterPassesForEachOfItsTerms() {
        Stream<String> texts = IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(codePoint ->
                        Character.isDefined(codePoint) && Character.getType(codePoint) != Character.PRIVATE_USE)
                .mapToObj(Character::toString)
                .filter(character -> !Character.isIdeographic(character.codePointAt(0))
                        || !Normalizer.isNormalized(character, Normalizer.Form.NFKC))
                .map(character -> "a" + character + "b " + character);

        assertThat(listRejectedTexts(texts)).isEmpty();
    }

    @Test
    void randomTextPassesForEachOfItsTerms() {
        SplittableRandom random = new SplittableRandom(1);
        int[] alphabet = ("aZéßİ12 .'’ʼʿ´′№™²½ºªΣςᾳйوالبكفتنهيةأآىیۀۓےکہەـ۱ﷲﻻ红楼のｶﾞー한ㄱㅏปรำะวกक𐐀"
                        + "\u200c\u200d\u00ad\u0301\u0345\u0654\u064e\u0e31\u093c\u0b47\u0b3e\u1100\u1161\u11a8")
                .codePoints()
                .toArray();
        Stream<String> texts = Stream.generate(() -> random.ints(random.nextInt(1, 9), 0, alphabet.length)
                        .mapToObj(index -> Character.toString(alphabet[index]))
                        .collect(Collectors.joining()))
                .limit(30_000);

        assertThat(listRejectedTexts(texts)).isEmpty();
    }

    private static List<String> listRejectedTexts(Stream<String> texts) {
        return texts.filter(text -> !FoldingAnalyzer.INSTANCE.extractIndexTerms(text).stream()
                        .allMatch(term -> new SubstringPrefilter(term).test(text)))
                .toList();
    }
}
