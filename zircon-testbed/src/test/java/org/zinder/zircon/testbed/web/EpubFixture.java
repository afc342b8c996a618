package org.zinder.zircon.testbed.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Generated EPUB books. The table of contents links "Chapter N" to the id {@code start} in each chapter. */
final class EpubFixture {
    private EpubFixture() {}

    static byte[] createChapter(String body) {
        return """
                <?xml version="1.0"?><html xmlns="http://www.w3.org/1999/xhtml">
                <head><title/><link rel="stylesheet" href="../style.css"/></head><body>%s</body></html>
                """.formatted(body).getBytes(UTF_8);
    }

    /** {@code version} is 2 or 3, which differ in the table of contents. */
    static byte[] createBook(int version, byte[]... chapters) throws IOException {
        return createArchive(createFiles(version, chapters));
    }

    static Map<String, byte[]> createFiles(int version, byte[]... chapters) {
        Map<String, byte[]> files = new LinkedHashMap<>();
        Map.of(
                        "META-INF/container.xml",
                                "<container><rootfiles><rootfile full-path='book/package.opf'/></rootfiles></container>",
                        "book/package.opf", createPackage(version, chapters.length),
                        "book/contents", createContents(version, chapters.length),
                        "book/style.css", "h1 { font-size: 33px }",
                        "book/figure 1.svg", "<svg xmlns='http://www.w3.org/2000/svg' width='70' height='20'/>")
                .forEach((path, text) -> files.put(path, text.getBytes(UTF_8)));
        for (int index = 0; index < chapters.length; index++) {
            files.put("book/text/part " + (index + 1) + ".xhtml", chapters[index]);
        }
        return files;
    }

    static byte[] createArchive(Map<String, byte[]> files) throws IOException {
        var output = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(output)) {
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                zip.putNextEntry(new ZipEntry(file.getKey()));
                zip.write(file.getValue());
            }
        }
        return output.toByteArray();
    }

    private static String createPackage(int version, int chapterCount) {
        return """
                <package xmlns="http://www.idpf.org/2007/opf">
                <manifest><item id="contents" href="contents" %s/>%s</manifest><spine>%s</spine></package>
                """.formatted(
                        version == 3 ? "properties='nav'" : "media-type='application/x-dtbncx+xml'",
                        repeatForChapters(chapterCount, "<item id='part@' href='text/part%20@.xhtml'/>"),
                        repeatForChapters(chapterCount, "<itemref idref='part@'/>"));
    }

    private static String createContents(int version, int chapterCount) {
        if (version == 2) {
            return "<ncx xmlns='http://www.daisy.org/z3986/2005/ncx/'><navMap>%s</navMap></ncx>"
                    .formatted(repeatForChapters(chapterCount, """
                    <navPoint><navLabel><text>Chapter @</text></navLabel>
                    <content src="text/part%20@.xhtml#start"/></navPoint>"""));
        }
        return """
                <html xmlns="http://www.w3.org/1999/xhtml" xmlns:epub="http://www.idpf.org/2007/ops">
                <body><nav epub:type="landmarks"/><nav epub:type="toc"><ol>%s</ol></nav></body></html>
                """.formatted(
                        repeatForChapters(chapterCount, "<li><a href='text/part%20@.xhtml#start'>Chapter @</a></li>"));
    }

    /** Replaces each {@code @} in {@code template} by the chapter's number. */
    private static String repeatForChapters(int chapterCount, String template) {
        return IntStream.rangeClosed(1, chapterCount)
                .mapToObj(number -> template.replace("@", String.valueOf(number)))
                .collect(joining());
    }
}
