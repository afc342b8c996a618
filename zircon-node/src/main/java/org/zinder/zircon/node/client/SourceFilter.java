package org.zinder.zircon.node.client;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.BasicFileAttributes;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects what is left out of a published directory. An instance belongs to one scan. */
public final class SourceFilter {
    /** Why a path is left out, with everything below it. */
    public enum Reason {
        EXCLUDED,
        HIDDEN,
        PARTIAL_DOWNLOAD,
        /** A symbolic link, which could publish a file from outside the directory, a device or a pipe. */
        SPECIAL_FILE
    }

    private record Exclusion(String pattern, String glob, PathMatcher matcher) {
        boolean isAnchored() {
            return pattern.startsWith("./") || pattern.startsWith("/");
        }

        /** Whether the glob literally names a directory above the last segment of {@code relativePath}. */
        boolean namesAncestor(String relativePath) {
            int index = ("/" + relativePath).indexOf("/" + removeAnchor(glob) + "/");
            return isAnchored() ? index == 0 : index >= 0;
        }
    }

    /**
     * The glob of {@code exclusion} and {@code argumentPath} start with a slash, which stands for the same directory.
     * {@code literalPrefix} holds the segments of the whole pattern that precede its first wildcard, and then
     * {@code /.}, which exists only in a directory.
     */
    private record RebasedExclusion(Exclusion exclusion, String argumentPath, String literalPrefix) {
        boolean matchesEntry(String relativePath) {
            return exclusion.matcher().matches(Path.of(argumentPath + relativePath));
        }

        /** If the last segment of the glob has only asterisks, one name stands for all. */
        boolean matchesAllEntries() {
            return (exclusion.glob().endsWith("/*") || exclusion.glob().endsWith("/**"))
                    && !exclusion.pattern().endsWith("/")
                    && matchesEntry("name");
        }

        /** Whether the glob matches the argument or a directory above it. */
        boolean matchesArgument(boolean isDirectory) {
            Path argument = Path.of(argumentPath);
            return Stream.iterate(
                            isDirectory || !exclusion.pattern().endsWith("/") ? argument : argument.getParent(),
                            path -> path != null && path.getNameCount() > 0,
                            Path::getParent)
                    .anyMatch(exclusion.matcher()::matches);
        }
    }

    private static final String ANY_DEPTH_PREFIX = "**/";
    private static final Pattern WILDCARD_SUFFIX = Pattern.compile("/[^/]*[*?\\[{].*");

    /** The usual spellings of a glob for the whole content of a directory. */
    private static final Pattern ALL_ENTRIES_GLOB = Pattern.compile("(/\\*\\*)*/\\*+");

    private final boolean includesHidden;
    private final List<Exclusion> givenExclusions;
    private final List<Exclusion> exclusions;
    private final Set<String> unmatchedPatterns;

    /** The patterns that name the argument of {@code add}, or a directory above it, by a path. */
    private final Set<String> argumentPatterns = new LinkedHashSet<>();

    private boolean excludesAllEntries;

    /**
     * @param excludePatterns globs for a name at any depth, a path inside the directory, or a path that starts with the
     *     directory's own. A trailing slash restricts one to directories.
     */
    public SourceFilter(boolean includesHidden, List<String> excludePatterns) {
        this.includesHidden = includesHidden;
        givenExclusions = excludePatterns.stream()
                .map(pattern -> parseExclusion(pattern, toGlob(pattern)))
                .toList();
        exclusions = new ArrayList<>(givenExclusions);
        unmatchedPatterns = new LinkedHashSet<>(excludePatterns);
    }

    public List<String> getUnmatchedPatterns() {
        return List.copyOf(unmatchedPatterns);
    }

    /**
     * Makes each pattern that starts with the directory's own path also match by its remainder. That prefix is compared
     * literally, so no wildcard can match the directory's name or those above it.
     */
    void setRoot(Path givenPath, Path realPath) {
        List<String> prefixes = Stream.of(
                        givenPath,
                        givenPath.normalize(),
                        givenPath.toAbsolutePath().normalize(),
                        realPath)
                .map(path -> toGlob(path) + "/")
                .distinct()
                .toList();
        String namedPath =
                toGlob(endsWithName(givenPath) ? givenPath.toAbsolutePath().normalize() : realPath);
        for (Exclusion exclusion : givenExclusions) {
            prefixes.stream()
                    .filter(exclusion.glob()::startsWith)
                    .forEach(prefix -> exclusions.add(
                            parseExclusion(exclusion.pattern(), exclusion.glob().substring(prefix.length() - 1))));
            if (exclusion.glob().startsWith(ANY_DEPTH_PREFIX)) {
                rebaseAtEachDirectory(exclusion, namedPath).stream()
                        .filter(rebased -> rebased.argumentPath().equals("/"))
                        .map(RebasedExclusion::exclusion)
                        .filter(remainder -> remainder.pattern().endsWith("/")
                                || !ALL_ENTRIES_GLOB.matcher(remainder.glob()).matches())
                        .forEach(exclusions::add);
            }
        }
    }

    /** As {@link #setArgument(Path, boolean)}, for one of several arguments. */
    public void setArgument(Path path) throws IOException {
        setArgument(path, false);
    }

    /** Makes each pattern that starts with a directory of {@code path}, an argument of {@code add}, match from there. */
    public void setArgument(Path path, boolean isOnlyArgument) throws IOException {
        boolean isDirectory = Files.isDirectory(path);
        Path absolutePath = path.toAbsolutePath().normalize();
        Path workingDirectory = Path.of("").toAbsolutePath();
        Stream.of(
                        path,
                        path.normalize(),
                        absolutePath,
                        absolutePath.startsWith(workingDirectory) ? workingDirectory.relativize(absolutePath) : null,
                        !exclusions.isEmpty() && (isDirectory || Files.isRegularFile(path)) ? path.toRealPath() : null)
                .filter(Objects::nonNull)
                .map(SourceFilter::toGlob)
                .distinct()
                .forEach(spelling -> addArgumentSpelling(spelling, isDirectory));

        String typedPath = toGlob(path.normalize());
        boolean isNameTyped = endsWithName(path);
        boolean isOnlyDirectory = isOnlyArgument && isDirectory;
        String ownName = toGlob(Objects.toString(absolutePath.getFileName(), ""));
        for (Exclusion exclusion : givenExclusions) {
            List<RebasedExclusion> candidates = isNameTyped
                    ? rebaseAtEachDirectory(exclusion, typedPath)
                    : rebaseGlob(exclusion.pattern(), exclusion.glob(), ownName).stream()
                            .toList();
            for (RebasedExclusion rebased : candidates) {
                // A pattern for any depth can name an inner path and the argument's own at once.
                boolean namesOnlyInnerPath = (isOnlyDirectory || !isNameTyped)
                        && (!exclusion.glob().startsWith(ANY_DEPTH_PREFIX) || rebased.matchesAllEntries())
                        && new File(path.toFile(), rebased.literalPrefix()).exists();
                if (!namesOnlyInnerPath && !(isOnlyDirectory && rebased.matchesArgument(true))) {
                    addRebasedExclusion(rebased, isDirectory);
                }
            }
        }
    }

    /** Makes patterns match the directories in {@code relativePath}, the argument's path below one that it shares with other arguments. */
    public void setArgumentSuffix(Path relativePath) {
        givenExclusions.stream()
                .filter(exclusion -> !exclusion.isAnchored() && exclusion.namesAncestor(toGlob(relativePath)))
                .forEach(exclusion -> argumentPatterns.add(exclusion.pattern()));
    }

    private static boolean endsWithName(Path path) {
        return !toGlob(path.normalize()).isEmpty() && !path.normalize().endsWith("..");
    }

    private void addArgumentSpelling(String spelling, boolean isDirectory) {
        for (Exclusion exclusion : givenExclusions) {
            if (!spelling.startsWith("/") && exclusion.namesAncestor(spelling)) {
                argumentPatterns.add(exclusion.pattern());
            }
            rebaseGlob(exclusion.pattern(), exclusion.glob(), spelling)
                    .ifPresent(rebased -> addRebasedExclusion(rebased, isDirectory));
        }
    }

    private static List<RebasedExclusion> rebaseAtEachDirectory(Exclusion exclusion, String spelling) {
        String glob = removeAnchor(exclusion.glob());
        return IntStream.range(0, spelling.length())
                .filter(index -> index == 0 || spelling.charAt(index - 1) == '/')
                .mapToObj(index -> rebaseGlob(exclusion.pattern(), glob, spelling.substring(index)))
                .flatMap(Optional::stream)
                .toList();
    }

    /** The longest common directory of {@code glob} and {@code spelling} is compared literally. Empty if there is none. */
    private static Optional<RebasedExclusion> rebaseGlob(String pattern, String glob, String spelling) {
        String prefix = spelling + "/";
        int slashIndex = spelling.length();
        while (slashIndex > 0 && !glob.startsWith(prefix.substring(0, slashIndex + 1))) {
            slashIndex = prefix.lastIndexOf('/', slashIndex - 1);
        }
        // With "..", spelling can leave the common directory again.
        if (slashIndex <= 0 || prefix.indexOf("/../", slashIndex) >= 0) {
            return Optional.empty();
        }
        String remainder = glob.substring(slashIndex);
        return Optional.of(new RebasedExclusion(
                parseExclusion(pattern, remainder),
                prefix.substring(slashIndex),
                glob.substring(0, slashIndex)
                        + WILDCARD_SUFFIX.matcher(remainder).replaceFirst("/.")));
    }

    private void addRebasedExclusion(RebasedExclusion rebased, boolean isDirectory) {
        Exclusion exclusion = rebased.exclusion();
        exclusions.add(new Exclusion(
                exclusion.pattern(),
                exclusion.glob(),
                path -> path.startsWith("/")
                        && rebased.matchesEntry(path.toString().substring(1))));
        if (rebased.matchesArgument(isDirectory)) {
            argumentPatterns.add(exclusion.pattern());
        }
        excludesAllEntries |= rebased.matchesAllEntries();
    }

    /** Whether a pattern such as {@code DIRECTORY/*} matches every possible entry of the argument. */
    public boolean excludesAllEntries() {
        return excludesAllEntries;
    }

    /** {@code path} starts with the published directory as the user wrote it. */
    Optional<Reason> findSkipReason(Path path, String relativePath, BasicFileAttributes attributes) throws IOException {
        String name = String.valueOf(path.getFileName());
        if (matchExclusions(exclusions, path, relativePath, attributes.isDirectory())) {
            return Optional.of(Reason.EXCLUDED);
        }
        if (!attributes.isDirectory() && !attributes.isRegularFile()) {
            return Optional.of(Reason.SPECIAL_FILE);
        }
        if (!includesHidden && (name.startsWith(".") || Files.isHidden(path))) {
            return Optional.of(Reason.HIDDEN);
        }
        return StagingDirectory.isStagingName(name) ? Optional.of(Reason.PARTIAL_DOWNLOAD) : Optional.empty();
    }

    /** Whether a pattern matches the name of {@code path}, {@code path} as the user wrote it, or a spelling of {@link #setArgument}. */
    public boolean excludesArgument(Path path) {
        return matchArgument(path, path.normalize().toString(), Files.isDirectory(path));
    }

    /**
     * As {@link #setArgument} and {@link #excludesArgument}, for a link's target. {@code path} is its path in the link, or
     * the name of a whole link. Thread-safe.
     */
    public synchronized boolean excludesLinkTarget(String path, boolean isDirectory) {
        if (exclusions.isEmpty() || path.isEmpty()) {
            return false;
        }
        addArgumentSpelling(toGlob(path), isDirectory);
        givenExclusions.stream()
                .flatMap(exclusion -> rebaseAtEachDirectory(exclusion, toGlob(path)).stream())
                .forEach(rebased -> addRebasedExclusion(rebased, isDirectory));
        return matchArgument(Path.of(path), path, isDirectory);
    }

    private boolean matchArgument(Path path, String relativePath, boolean isDirectory) {
        unmatchedPatterns.removeAll(argumentPatterns);
        // A rebased exclusion expects a path inside the argument, so only the given ones apply.
        return matchExclusions(givenExclusions, path, relativePath, isDirectory) || !argumentPatterns.isEmpty();
    }

    /** Whether a pattern matches a published entry or a directory above it. The path of an empty directory ends in a slash. Thread-safe. */
    public synchronized boolean excludesEntry(String relativePath) {
        for (int end = 1; !exclusions.isEmpty() && end <= relativePath.length(); end++) {
            boolean isDirectory = relativePath.startsWith("/", end);
            if (isDirectory || (end == relativePath.length() && !relativePath.endsWith("/"))) {
                String path = relativePath.substring(0, end);
                if (matchExclusions(exclusions, Path.of(path), path, isDirectory)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean matchExclusions(List<Exclusion> candidates, Path path, String relativePath, boolean isDirectory) {
        boolean isExcluded = false;
        for (Exclusion exclusion : candidates) {
            if ((isDirectory || !exclusion.pattern().endsWith("/"))
                    && listSpellings(path, relativePath, exclusion).anyMatch(exclusion.matcher()::matches)) {
                unmatchedPatterns.remove(exclusion.pattern());
                isExcluded = true;
            }
        }
        return isExcluded;
    }

    /** A leading {@code *} stands for a name, and must not match the empty text before the root's slash. */
    private static Stream<Path> listSpellings(Path path, String relativePath, Exclusion exclusion) {
        String glob = exclusion.glob();
        // The glob lacks the pattern's "./", which makes it a path, so it must not be compared with the bare name.
        String name = exclusion.pattern().startsWith("./") ? relativePath : String.valueOf(path.getFileName());
        boolean startsWithName = glob.startsWith("*") && !glob.startsWith("**");
        return Stream.of(name, relativePath, (startsWithName ? "" : "/") + relativePath)
                .map(text -> Path.of(Normalizer.normalize(text, Normalizer.Form.NFC)));
    }

    private static String removeAnchor(String glob) {
        return glob.startsWith("/") || glob.startsWith(ANY_DEPTH_PREFIX) ? glob.substring(glob.indexOf('/') + 1) : glob;
    }

    private static String toGlob(Path path) {
        return toGlob(path.toString().replace(File.separatorChar, '/'));
    }

    private static String toGlob(String pattern) {
        return Normalizer.normalize(pattern, Normalizer.Form.NFC).replaceAll("^\\./|/$", "");
    }

    /** A pattern also matches literally, because names such as {@code notes [draft].txt} are common. */
    private static Exclusion parseExclusion(String pattern, String glob) {
        if (glob.isEmpty()) {
            throw new IllegalArgumentException("the exclude pattern '" + pattern + "' names no file");
        }
        try {
            PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + glob);
            return new Exclusion(pattern, glob, path -> path.toString().equals(glob) || matcher.matches(path));
        } catch (PatternSyntaxException e) {
            throw new IllegalArgumentException(
                    "the exclude pattern '" + pattern + "' is not a valid glob: " + e.getDescription(), e);
        }
    }
}
