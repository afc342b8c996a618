package org.zinder.zircon.node.client;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.BasicFileAttributes;
import java.text.Normalizer;
import java.util.LinkedHashSet;
import java.util.List;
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

    private record Exclusion(String pattern, PathMatcher matcher) {}

    private final boolean includesHidden;
    private final List<Exclusion> exclusions;
    private final Set<String> unmatchedPatterns;

    /**
     * @param excludePatterns globs for a name at any depth, a path inside the directory, or a path that starts with the
     *     directory's own. A trailing slash restricts one to directories.
     */
    public SourceFilter(boolean includesHidden, List<String> excludePatterns) {
        this.includesHidden = includesHidden;
        exclusions = excludePatterns.stream().map(SourceFilter::parseExclusion).toList();
        unmatchedPatterns = new LinkedHashSet<>(excludePatterns);
    }

    public List<String> getUnmatchedPatterns() {
        return List.copyOf(unmatchedPatterns);
    }

    /** {@code path} starts with the published directory as the user wrote it. */
    Optional<Reason> findSkipReason(Path path, String relativePath, BasicFileAttributes attributes) throws IOException {
        String name = String.valueOf(path.getFileName());
        if (matchExclusions(path, relativePath, attributes.isDirectory())) {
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

    private boolean matchExclusions(Path path, String relativePath, boolean isDirectory) {
        boolean isExcluded = false;
        for (Exclusion exclusion : exclusions) {
            if ((isDirectory || !exclusion.pattern().endsWith("/"))
                    && listSpellings(path, relativePath).anyMatch(exclusion.matcher()::matches)) {
                unmatchedPatterns.remove(exclusion.pattern());
                isExcluded = true;
            }
        }
        return isExcluded;
    }

    private static Stream<Path> listSpellings(Path path, String relativePath) {
        return Stream.of(
                        String.valueOf(path.getFileName()),
                        relativePath,
                        "/" + relativePath,
                        path.normalize().toString(),
                        path.toAbsolutePath().normalize().toString())
                .map(text -> Path.of(Normalizer.normalize(text, Normalizer.Form.NFC)));
    }

    /** A pattern also matches literally, because names such as {@code notes [draft].txt} are common. */
    private static Exclusion parseExclusion(String pattern) {
        String glob = Normalizer.normalize(pattern, Normalizer.Form.NFC).replaceAll("^\\./|/$", "");
        if (glob.isEmpty()) {
            throw new IllegalArgumentException("the exclude pattern '" + pattern + "' names no file");
        }
        try {
            PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + glob);
            return new Exclusion(pattern, path -> path.toString().equals(glob) || matcher.matches(path));
        } catch (PatternSyntaxException e) {
            throw new IllegalArgumentException(
                    "the exclude pattern '" + pattern + "' is not a valid glob: " + e.getDescription(), e);
        }
    }
}
