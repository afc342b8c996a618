package org.zinder.zircon.node.collection;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinder.zircon.core.collection.Description;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.node.files.FileErrors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** A table of paths with their descriptions and links, as a spreadsheet saves it: CSV in UTF-8 with a header row. */
public final class CatalogFile {
    private static final List<String> COLUMN_NAMES = List.of("path", "title", "author", "year", "language", "link");
    private static final int MAX_HEADER_LENGTH = 65_536;
    private static final Pattern SEPARATOR = Pattern.compile("[,;\t]");
    private static final Pattern QUOTED_FIELD = Pattern.compile("\"[^\"]*\"");
    private static final Pattern WHITE_SPACE = Pattern.compile("(?U)[\\s\\p{Cc}]+");

    private final CollectionUpdate update;
    private final List<String> header = new ArrayList<>();
    private final Set<String> paths = new HashSet<>();
    private long rowNumber = 1;

    private CatalogFile(CollectionUpdate update) {
        this.update = update;
    }

    /**
     * Adds the rows of {@code file} to {@code update}, and returns the names of the columns that it ignored.
     *
     * @throws IllegalArgumentException with the number of the first invalid row
     */
    public static List<String> readInto(CollectionUpdate update, Path file) throws IOException {
        CatalogFile catalog = new CatalogFile(update);
        FileErrors.runWithPath(file, () -> {
            try (BufferedReader reader = Files.newBufferedReader(file)) {
                catalog.readRows(reader);
            } catch (CharacterCodingException e) {
                throw new IllegalArgumentException(file + " is not UTF-8 text; save it as 'CSV UTF-8'", e);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(file + ", row " + catalog.rowNumber + ": " + e.getMessage(), e);
            }
        });
        return catalog.header.stream()
                .filter(name -> !name.isEmpty() && !COLUMN_NAMES.contains(name))
                .toList();
    }

    private void readRows(BufferedReader reader) throws IOException {
        CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(findSeparator(reader));
        try (MappingIterator<List<String>> rows = new CsvMapper()
                .readerForListOf(String.class)
                .with(schema)
                .with(CsvReadFeature.WRAP_AS_ARRAY)
                .with(CsvReadFeature.TRIM_SPACES)
                .readValues(reader)) {
            readHeader(rows.hasNextValue() ? rows.nextValue() : List.of());
            for (rowNumber = 2; rows.hasNextValue(); rowNumber++) {
                readRow(rows.nextValue());
            }
        } catch (JacksonException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw new IllegalArgumentException(e.getOriginalMessage(), e);
        }
    }

    /** Skips a byte order mark, and returns the header's first separator, which depends on a spreadsheet's locale. */
    private static char findSeparator(BufferedReader reader) throws IOException {
        char[] start = new char[MAX_HEADER_LENGTH];
        reader.mark(start.length + 1);
        String text = new String(start, 0, Math.max(0, reader.read(start)));
        reader.reset();
        var _ = reader.skip(text.startsWith("\uFEFF") ? 1 : 0);
        Matcher separator = SEPARATOR.matcher(QUOTED_FIELD.matcher(text).replaceAll(""));
        return separator.find() ? separator.group().charAt(0) : ',';
    }

    private void readHeader(List<String> cells) {
        cells.forEach(cell -> header.add(normalizeSpace(cell).toLowerCase(Locale.ROOT)));
        List<String> knownNames = header.stream().filter(COLUMN_NAMES::contains).toList();
        if (!knownNames.contains("path")
                || knownNames.size() < 2
                || Set.copyOf(knownNames).size() < knownNames.size()) {
            throw new IllegalArgumentException(
                    "the first row must name the column path and at least one of title, author, year, language and link, each once");
        }
    }

    private void readRow(List<String> cells) {
        if (cells.stream().allMatch(cell -> normalizeSpace(cell).isEmpty())) {
            return;
        }
        if (!cells.stream().skip(header.size()).allMatch(String::isBlank)) {
            throw new IllegalArgumentException("expected " + header.size() + " fields, got " + cells.size()
                    + "; put a field that contains the separator in double quotes");
        }
        String path = CollectionUpdate.requirePath(getCell(cells, "path"));
        String link = getCell(cells, "link");
        if (!paths.add(path) && !path.endsWith("/")) {
            throw new IllegalArgumentException("an earlier row has the path '" + path + "' too");
        }
        if (!link.isBlank()) {
            update.addLink(path, LinkTarget.parse(link));
        }
        Description description = new Description(
                getText(cells, "title"), getText(cells, "author"), getText(cells, "year"), getText(cells, "language"));
        if (link.isBlank() || !description.equals(Description.NONE)) {
            update.setDescription(path, description);
        }
    }

    private String getText(List<String> cells, String columnName) {
        return normalizeSpace(getCell(cells, columnName));
    }

    private String getCell(List<String> cells, String columnName) {
        int index = header.indexOf(columnName);
        return index < 0 || index >= cells.size() ? "" : cells.get(index);
    }

    private static String normalizeSpace(String text) {
        return WHITE_SPACE.matcher(text).replaceAll(" ").strip();
    }
}
