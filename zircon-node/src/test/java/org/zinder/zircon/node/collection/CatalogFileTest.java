package org.zinder.zircon.node.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.collection.Description;

class CatalogFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "path,title,year\na.pdf,\"Łódź, 1; 2\",1901",
                "\uFEFFPath,Title,Year\r\na.pdf,\"Łódź, 1; 2\",1901\r\n,,\r\n\r\n",
                "\uFEFF\"path\";\"title\";\"year\"\n\"a.pdf\";\"Łódź, 1; 2\";\"1901\"\n",
                "year\tpath\ttitle\n1901\ta.pdf\tŁódź, 1; 2\n",
                "path\tauthor\ttitle\tyear\na.pdf\t\tŁódź, 1; 2\t1901\n",
                "\"Shelf; row\", path , title, year,\n7, a.pdf, \"Łódź,\n1;\u00a02 \", 1901,\n",
                "sep=;\r\npath;title;year\r\na.pdf;\"Łódź, 1; 2\";1901",
                "Shelf, row;path;title;year\n7;a.pdf;\"Łódź, 1; 2\";1901",
                "path,title,year,author,link\na.pdf,\"Łódź, 1; 2\",1901"
            })
    void spellingsOfOneCatalogGiveTheSameDescription(String text) throws IOException {
        assertThat(readCatalog(text.getBytes(UTF_8)).getDescriptions())
                .isEqualTo(Map.of("a.pdf", new Description("Łódź, 1; 2", "", "1901", "")));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "''|row 1: the first row must name",
                "My books~path,title|row 1: the first row must name",
                "path,title,title|row 1: the first row must name",
                "path,title~a,b~a,c|row 3: an earlier row",
                "path\ttitle~a\t\"b~c\t12\"|row 2: a double quote makes one field",
                "path,title~a,b,c|row 2: expected 2 fields, got 3",
                "path,title~../a,b|row 2: '../a': a path must be relative",
                "path,link~a,zircon://abc|row 2: the link is damaged",
                "path,title~a,\"b|row 2: Missing closing quote"
            })
    void invalidCatalogIsRefusedWithItsRow(String text, String expectedMessage) {
        assertThatThrownBy(() -> readCatalog(text.replace('~', '\n').getBytes(UTF_8)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("catalog.csv, " + expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "windows-1250"})
    void otherEncodingIsRefused(String charsetName) {
        assertThatThrownBy(() -> readCatalog("path,title\na,Łódź".getBytes(Charset.forName(charsetName))))
                .hasMessageContaining("is not UTF-8");
    }

    private CollectionUpdate readCatalog(byte[] bytes) throws IOException {
        CollectionUpdate update = new CollectionUpdate();
        CatalogFile.readInto(update, Files.write(directory.resolve("catalog.csv"), bytes));
        return update;
    }
}
