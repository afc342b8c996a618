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
import java.util.regex.PatternSyntaxException;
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

    private record Exclusion(String pattern, String glob, PathMatcher matcher) {}

    private final boolean includesHidden;
    private final List<Exclusion> givenExclusions;
    private final List<Exclusion> exclusions;
    private final Set<String> unmatchedPatterns;

    /** The patterns that name the argument of {@code add}, or a directory above it, by a path. */
    private final Set<String> argumentPatterns = new LinkedHashSet<>();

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
                .map(path -> toGlob(path.toString().replace(File.separatorChar, '/')) + "/")
                .distinct()
                .toList();
        for (Exclusion exclusion : givenExclusions) {
            prefixes.stream()
                    .filter(exclusion.glob()::startsWith)
                    .forEach(prefix -> exclusions.add(
                            parseExclusion(exclusion.pattern(), exclusion.glob().substring(prefix.length() - 1))));
        }
    }

    /** Makes each pattern that starts with a directory of {@code path}, an argument of {@code add}, match from there. */
    public void setArgument(Path path) throws IOException {
        Path absolutePath = path.toAbsolutePath().normalize();
        Path workingDirectory = Path.of("").toAbsolutePath();
        Stream.of(
                        path,
                        path.normalize(),
                        absolutePath,
                        absolutePath.getFileName(),
                        absolutePath.startsWith(workingDirectory) ? workingDirectory.relativize(absolutePath) : null,
                        !exclusions.isEmpty() && (Files.isDirectory(path) || Files.isRegularFile(path))
                                ? path.toRealPath()
                                : null)
                .filter(Objects::nonNull)
                .map(spelling -> toGlob(String.valueOf(spelling).replace(File.separatorChar, '/')))
                .distinct()
                .forEach(spelling -> addArgumentSpelling(spelling, Files.isDirectory(path)));
    }

    private void addArgumentSpelling(String spelling, boolean isDirectory) {
        String prefix = spelling + "/";
        for (Exclusion exclusion : givenExclusions) {
            String segment = "/" + exclusion.glob() + "/";
            if (!spelling.startsWith("/")
                    && (exclusion.pattern().startsWith("./")
                            ? ("/" + spelling).startsWith(segment)
                            : ("/" + spelling).contains(segment))) {
                argumentPatterns.add(exclusion.pattern());
            }
            // The longest common directory is compared literally, and the rest of the pattern is a glob.
            int slashIndex = spelling.length();
            while (slashIndex > 0 && !exclusion.glob().startsWith(prefix.substring(0, slashIndex + 1))) {
                slashIndex = prefix.lastIndexOf('/', slashIndex - 1);
            }
            if (slashIndex > 0) {
                addRebasedExclusion(
                        parseExclusion(exclusion.pattern(), exclusion.glob().substring(slashIndex)),
                        prefix.substring(slashIndex),
                        isDirectory);
            }
        }
    }

    /** The glob of {@code exclusion} and {@code argumentPath} start with a slash, which stands for the same directory. */
    private void addRebasedExclusion(Exclusion exclusion, String argumentPath, boolean isDirectory) {
        exclusions.add(new Exclusion(
                exclusion.pattern(),
                exclusion.glob(),
                path -> path.startsWith("/")
                        && exclusion
                                .matcher()
                                .matches(Path.of(argumentPath + path.toString().substring(1)))));
        Path argument = Path.of(argumentPath);
        for (Path path = isDirectory || !exclusion.pattern().endsWith("/") ? argument : argument.getParent();
                path != null && path.getNameCount() > 0;
                path = path.getParent()) {
            if (exclusion.matcher().matches(path)) {
                argumentPatterns.add(exclusion.pattern());
            }
        }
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
        addArgumentSpelling(toGlob(path.substring(path.lastIndexOf('/') + 1)), isDirectory);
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
