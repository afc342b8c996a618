package org.zinder.zircon.cli;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.core.name.NameKey;
import org.zinder.zircon.node.client.SourceFilter;
import org.zinder.zircon.node.collection.CollectionUpdate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code zircon add}. */
@Command(
        description = {
            "Add files, directories, links or descriptions to a collection, and print the new edition's link.",
            "It needs none of the collection's other files. Without --name-key or --base it starts a collection."
        })
final class AddCommand extends SourceCommand {
    @Parameters(
            paramLabel = "PATH|LINK",
            converter = FileNameConverter.class,
            description = "Is added under its own name, and replaces files that have the same paths.")
    List<String> sources = new ArrayList<>();

    @Option(
            names = "--into",
            converter = FileNameConverter.class,
            paramLabel = "DIRECTORY",
            description = "The collection's directory that gets each PATH and LINK. Default: its root.")
    String directoryPath = "";

    @Override
    ExitCode runTransfer() throws IOException {
        if (sources.isEmpty() && catalogFile == null) {
            throw new IllegalArgumentException("give a PATH, a LINK or --catalog");
        }
        NameKey nameKey = readNameKey();
        CollectionUpdate update = addCatalog(new CollectionUpdate());
        boolean hasLink = false;
        int excludedCount = 0;
        ArgumentGroups groups = new ArgumentGroups(sources);
        for (String source : sources) {
            SourceFilter filter = createFilter();
            if (ReadCommand.resemblesLink(source) && !new File(source).exists()) {
                update.addFilteredLink(EntryPaths.toPrefix(directoryPath), LinkTarget.parseStrictly(source), filter);
                hasLink = true;
            } else if (isExcluded(Path.of(source), filter, groups)) {
                printNotice("skipping a PATH that --exclude matches: " + source);
                excludedCount++;
            } else {
                if (Files.readAttributes(Path.of(source), BasicFileAttributes.class)
                                .isOther()
                        || StandardStreams.isClosedDescriptor(Path.of(source))) {
                    throw new IllegalArgumentException(source
                            + " is not a file or directory; publish a stream with 'zircon put', and add its link");
                }
                update.addSource(directoryPath, scanSource(Path.of(source), null, filter));
            }
        }
        if (excludedCount > 0 && excludedCount == sources.size()) {
            throw new IllegalArgumentException("--exclude matches every PATH");
        }
        if (!hasLink) {
            reportUnmatchedPatterns();
        }
        publishCollection(update, nameKey);
        // The entries of a link are listed only during the publication.
        if (hasLink) {
            reportUnmatchedPatterns();
        }
        return ExitCode.SUCCESS;
    }

    /** A shell wildcard makes each file an argument. For a single directory, the patterns concern only its content. */
    private boolean isExcluded(Path path, SourceFilter filter, ArgumentGroups groups) throws IOException {
        requireNonEmpty(path);
        filter.setArgument(path, sources.size() == 1);
        groups.findSuffix(path).ifPresent(filter::setArgumentSuffix);
        return (sources.size() > 1 || !Files.isDirectory(path))
                ? filter.excludesArgument(path)
                : filter.excludesAllEntries();
    }
}
