package org.zinder.zircon.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.model.ChunkKey;

class LinkTargetTest {
    private static final FileLink LINK = new FileLink(new ChunkKey(1, 2, 3, 4), FileKey.generate(new Random(1)));

    @Property(seed = "1", tries = 200)
    void everyLinkRoundTripsWithAnIdOfFixedLength(@ForAll long word) {
        FileLink link = new FileLink(new ChunkKey(word, word, word, word), new FileKey(~word, word, 0, word));
        assertThat(link.getId()).hasSize(FileLink.ID_LENGTH);
        assertThat(FileLink.parse(link.toUri())).isEqualTo(link);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "A~B",
                "zircon://A~B",
                "  zircon://A~B\r\n",
                "\"zircon://A~B\"",
                "<zircon://A~B>,",
                "(zircon://A~B).",
                "“zircon://A~B”",
                "> zircon://A~\r\n> B",
                "zircon://A~-\n  B",
                "\ufeffzircon://A~\u200bB",
                "zircon:A~B",
                "Watch this: zircon://A~B",
                "zircon://A~B enjoy",
                "see A~B and/or https://example.org/",
                "zircon: saved as\nzircon://A~\nB\n\nsent from my phone",
                "看这个zircon://A~B很好/不错",
                "[zircon://A~B](zircon://A~B)",
                "zircon://A~B/",
                "<td>zircon://A~B</td>",
                "[url]zircon://A~B[/url]",
                "zircon://A~B / sent by Zia",
                "zircon://A~B // the archive",
                "«A~B»。"
            })
    void pastedLinkIsRecognized(String template) {
        String text = template.replace("A~", LINK.getId().substring(0, 60))
                .replace("B", LINK.getId().substring(60));
        assertThat(LinkTarget.parse(text)).isEqualTo(new LinkTarget(LINK, ""));
        assertThat(LinkTarget.parse(text.toUpperCase(Locale.ROOT)).link()).isEqualTo(LINK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"**%s**", "Watch *%s* now", "_%s_", "「%s」を見て", "请看《%s》吧", "（%s）", "* %s", "a*b %s"})
    void emphasisAndFullWidthBracketsEndThePath(String template) {
        assertThat(LinkTarget.parse(template.formatted(LINK.toUri() + "/a*b_c.mp4"))
                        .path())
                .isEqualTo("a*b_c.mp4");
    }

    @Test
    void pathKeepsItsPunctuationButNotTheQuotesAroundTheLink() {
        assertThat(LinkTarget.parse(LINK.toUri() + "/كتب/a (1)").path()).isEqualTo("كتب/a (1)");
        assertThat(LinkTarget.parse("(" + LINK.toUri() + "/a (1).pdf).").path()).isEqualTo("a (1).pdf");
        assertThat(LinkTarget.parse(LINK.toUri() + "/books/\n").path()).isEqualTo("books");
    }

    @Test
    void onlyQuotesAroundTheLinkEndThePathInASentence() {
        assertThat(LinkTarget.parse("read \"" + LINK.toUri() + "/a b\" today").path())
                .isEqualTo("a b");
        assertThat(LinkTarget.parse("the 'best' " + LINK.toUri() + "/l'été").path())
                .isEqualTo("l'été");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\\n\"}",
                "\\r\\n\"}",
                "\\\" and more\"}",
                "\\\nnext line",
                ".\\nThanks",
                ")\\n\\n",
                "\\.",
                "\\> and",
                "\\]\\.",
                "}\\\\"
            })
    void escapeAfterTheLinkIsNoPath(String suffix) {
        assertThat(LinkTarget.parse(LINK.toUri() + suffix)).isEqualTo(new LinkTarget(LINK, ""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"%s\\n\"",
                "%s\\\"Pravda\" 1974",
                "\"%s/\"public",
                "'%s/a'/public",
                "%s／public",
                "%s&#x2F;public",
                "%s:public",
                "%s \\public",
                "%s / public"
            })
    void strictParsingRefusesTextThatMayBeAPath(String template) {
        assertThatThrownBy(() -> LinkTarget.parseStrictly(template.formatted(LINK.toUri())))
                .hasMessageContaining("may be part of a path");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", " %s/\r\n", "\"%s\"", "(%s).", "Read <%s>, and reply"})
    void strictParsingAcceptsAQuotedLinkInASentence(String template) {
        for (String path : List.of("", "a b/c.pdf")) {
            LinkTarget target = new LinkTarget(LINK, path);
            assertThat(LinkTarget.parseStrictly(template.formatted(target.toUri())))
                    .isEqualTo(target);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "zircon://SHORTz, typo",
        "Watch this: zircon://SHORT, got 105",
        "https://example.org/book.pdf, web address",
        "www.example.org, web address",
        "ipfs://bafybeigdyrzt, another kind of network",
        "magnet:?xt=urn:btih:c12fe1, another kind of network",
        "CHK@SVbD9, another kind of network",
        "LINK OTHER, give one at a time",
        "LINK%2Fpublic, must start with /",
        "LINK%252Fpublic, must start with /",
        "LINK\\- drafts, must start with /",
        "LINK\\'t Hooft, must start with /",
        "LINK\\📚 books, must start with /",
        "\"LINK\"\\public, must start with /",
        "LINK%5cpublic, must start with /",
        "LINK\\public, must start with /",
        "hello, no link"
    })
    void errorNamesTheCase(String template, String expectedText) {
        String text = template.replace("SHORT", LINK.getId().substring(0, 105))
                .replace("LINK", LINK.toUri())
                .replace("OTHER", new FileLink(new ChunkKey(5, 6, 7, 8), LINK.fileKey()).toUri());
        assertThatThrownBy(() -> LinkTarget.parse(text)).hasMessageContaining(expectedText);
    }

    @Test
    void longTextBeforeALinkIsNotACompleteId() {
        assertThat(LinkTarget.hasCompleteId("some words ".repeat(50))).isFalse();
        assertThat(LinkTarget.hasCompleteId(LINK.toUri().substring(0, 70))).isFalse();
        assertThat(LinkTarget.hasCompleteId("zircon://" + "x".repeat(FileLink.ID_LENGTH)))
                .isTrue();
    }

    @Test
    void everySubstitutionAndTruncationIsDetected() {
        String id = LINK.getId();
        for (int index = 0; index < id.length(); index++) {
            String prefix = id.substring(0, index);
            assertThatThrownBy(() -> FileLink.parse(prefix)).hasMessageContaining("damaged");
            for (int digit = 0; digit < 36; digit++) {
                String text = prefix + Character.forDigit(digit, 36) + id.substring(index + 1);
                if (!text.equals(id)) {
                    assertThatThrownBy(() -> FileLink.parse(text)).hasMessageContaining("damaged");
                }
            }
        }
    }

    @Property(seed = "2", tries = 500)
    void arbitraryTextIsRefusedAsBadInput(@ForAll String text) {
        assertThatThrownBy(() -> LinkTarget.parse(text)).isExactlyInstanceOf(IllegalArgumentException.class);
    }
}
