package org.zinder.zircon.cli;

import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Groups the absolute paths that one shell wildcard can have produced: those of equal depth in one top-level directory. */
final class ArgumentGroups {
    private record GroupKey(Path topDirectory, int nameCount) {}

    private final Map<GroupKey, Path> commonPrefixes = new HashMap<>();

    ArgumentGroups(List<String> arguments) {
        arguments.stream()
                .filter(argument -> new File(argument).isAbsolute())
                .map(argument -> Path.of(argument).normalize())
                .forEach(path -> findGroupKey(path)
                        .ifPresent(key -> commonPrefixes.merge(key, path, ArgumentGroups::findCommonPrefix)));
    }

    /** Returns {@code argument} without the common prefix of its group. Empty for a relative path. */
    Optional<Path> findSuffix(Path argument) {
        Path path = argument.normalize();
        return findGroupKey(path).map(commonPrefixes::get).map(prefix -> prefix.relativize(path));
    }

    private static Optional<GroupKey> findGroupKey(Path path) {
        return path.getRoot() instanceof Path root && path.getNameCount() > 0
                ? Optional.of(new GroupKey(root.resolve(path.getName(0)), path.getNameCount()))
                : Optional.empty();
    }

    private static Path findCommonPrefix(Path first, Path second) {
        return second.startsWith(first) ? first : findCommonPrefix(Objects.requireNonNull(first.getParent()), second);
    }
}
