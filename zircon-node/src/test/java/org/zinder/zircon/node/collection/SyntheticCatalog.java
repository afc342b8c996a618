package org.zinder.zircon.node.collection;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinder.zircon.core.collection.CollectionEntry;
import org.zinder.zircon.core.collection.ContentHash;
import org.zinder.zircon.core.collection.Description;
import org.zinder.zircon.core.file.FileEntry;
import org.zinder.zircon.core.file.FileKey;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.model.ChunkKey;

/**
 * Generates a library: {@code language/subject/author/title-number.extension}, with a description of each file. Title
 * words follow Zipf's law, and each file lands in a random directory, which is the worst case for an edition.
 */
public final class SyntheticCatalog {
    private static final List<String> LANGUAGES = List.of("en", "en", "fr", "ar", "ha", "fa", "zh", "ru");
    private static final List<String> EXTENSIONS = List.of("pdf", "pdf", "pdf", "epub", "mp4");
    private static final int VOCABULARY_SIZE = 500_000;
    private static final int SUBJECT_COUNT = 200;
    private static final int FILES_PER_AUTHOR = 20;

    private final SplittableRandom random;
    private final int authorCount;
    private int fileCount;

    public SyntheticCatalog(long seed, int expectedFileCount) {
        random = new SplittableRandom(seed);
        authorCount = Math.max(1, expectedFileCount / FILES_PER_AUTHOR);
    }

    /** Each entry has its own random link and hash, and a size of about 7 MB. */
    public List<CollectionEntry> createEntries(int count) {
        return Stream.generate(this::createEntry).limit(count).toList();
    }

    /** One to three words of the title and the author of {@code entry}. */
    public String createQuery(CollectionEntry entry) {
        String[] words =
                (entry.description().title() + " " + entry.description().author()).split(" ", -1);
        return random.ints(random.nextInt(1, 4), 0, words.length)
                .mapToObj(index -> words[index])
                .collect(Collectors.joining(" "));
    }

    public <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** The root, or any directory above {@code entry}. */
    public String chooseDirectory(CollectionEntry entry) {
        List<String> names = List.of(entry.getPath().split("/", -1));
        return String.join("/", names.subList(0, random.nextInt(names.size())));
    }

    static FileLink createLink(SplittableRandom random) {
        return new FileLink(
                new ChunkKey(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()),
                FileKey.generate(random));
    }

    private CollectionEntry createEntry() {
        int authorIndex = random.nextInt(authorCount);
        String language = LANGUAGES.get(authorIndex % LANGUAGES.size());
        String subject = createWord(VOCABULARY_SIZE + authorIndex / LANGUAGES.size() % SUBJECT_COUNT);
        String author = createWord(2 * VOCABULARY_SIZE + authorIndex % 3001) + " "
                + createWord(3 * VOCABULARY_SIZE + authorIndex);
        List<String> words = Stream.generate(() -> createWord((int) Math.pow(VOCABULARY_SIZE, random.nextDouble())))
                .limit(random.nextInt(3, 10))
                .toList();
        String name = String.join("-", words.subList(0, 3)) + "-" + fileCount++ + "." + chooseElement(EXTENSIONS);
        byte[] hash = new byte[ContentHash.SIZE_BYTES];
        random.nextBytes(hash);
        return new CollectionEntry(
                new FileEntry(
                        String.join("/", language, subject, author, name),
                        0,
                        random.nextInt(1, 14_000_000),
                        createLink(random)),
                new ContentHash(hash),
                new Description(String.join(" ", words), author, String.valueOf(random.nextInt(1850, 2027)), language));
    }

    /** A frequent word is short. */
    private static String createWord(int rank) {
        SplittableRandom letters = new SplittableRandom(rank);
        StringBuilder word = new StringBuilder();
        for (int count = 0; count <= Math.log10(rank) / 1.5; count++) {
            word.append("bcdfghjklmnprstvwz".charAt(letters.nextInt(18))).append("aeiou".charAt(letters.nextInt(5)));
        }
        return word.toString();
    }
}
