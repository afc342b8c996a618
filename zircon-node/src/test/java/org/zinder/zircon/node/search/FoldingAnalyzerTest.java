package org.zinder.zircon.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.CollectionRoot;
import org.zinder.zircon.core.collection.Description;
import org.zinder.zircon.core.collection.SearchQuery;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.node.collection.MemoryPages;

class FoldingAnalyzerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            lodz            | Historia miasta Łódź.pdf
            kasar           | Tarihin Ƙasar Hausa.epub
            ɗan             | Dan Fodio.pdf
            strasse         | Die Straße.pdf
            οδος            | ΟΔΟΣ.pdf
            istanbul        | İSTANBUL.pdf
            viet nam        | Việt_Nam.pdf
            елка            | Ёлка.txt
            café            | cafe\u0301.txt
            كتاب            | الكِتَاب.pdf
            احمد            | ديوان أحمد شوقي.pdf
            مكتبه           | المكتبة.pdf
            كتاب علي        | کتاب علی.pdf
            کتاب            | کتاب\u200cهای کهن.pdf
            کتابهای         | کتاب\u200cهای کهن.pdf
            1399            | سال ۱۳۹۹.pdf
            红楼梦          | 脂砚斋重评红楼梦第一卷.pdf
            梦              | 红楼梦.pdf
            ノルウェイ      | ノルウェイの森.epub
            한국            | 한국의 역사.pdf
            ไทย             | ประวัติศาสตร์ไทย.pdf
            quran           | The Qur’an.pdf
            qur'an          | Quran.pdf
            histoire        | L'histoire.pdf
            report 2020 pdf | annual_report-2020.v2.pdf
            hist*           | Historia.pdf
            ŁÓ*             | lodz.pdf
            """)
    void queryFindsTheNameThroughTheIndex(String words, String name) throws IOException {
        assertThat(searchNames(words, name, "other.txt")).containsExactly(name);
    }

    @ParameterizedTest
    @CsvSource({"hist, Historia.pdf", "lodz warszawa, Łódź.pdf", "楼红, 红楼梦.pdf", "toria*, Historia.pdf"})
    void queryMissesANameWithoutAllItsWords(String words, String name) throws IOException {
        assertThat(searchNames(words, name)).isEmpty();
    }

    @Test
    void wordOfThousandsOfLettersIsFound() throws IOException {
        assertThat(searchNames("x".repeat(400), "x".repeat(4000))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "*", "-- !"})
    void queryWithoutAWordIsRefused(String words) {
        assertThatThrownBy(() -> searchNames(words))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("at least one word");
    }

    private static List<String> searchNames(String words, String... names) throws IOException {
        List<CollectionEntry> entries = Stream.of(names)
                .map(name -> new CollectionEntry(new FileEntry(name, 0, 0), null, Description.NONE))
                .toList();
        List<String> matches = new ArrayList<>();
        new MemoryPages()
                .writeEdition(CollectionRoot.EMPTY, entries, List.of())
                .searchFiles(
                        new SearchQuery(words, "", FoldingAnalyzer.INSTANCE), 10, item -> matches.add(item.path()));
        return matches;
    }
}
