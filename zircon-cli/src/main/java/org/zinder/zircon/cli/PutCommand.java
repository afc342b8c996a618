package org.zinder.zircon.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.core.name.NameKey;
import org.zinder.zircon.node.client.LocalSource;
import org.zinder.zircon.node.client.SourceFilter;
import org.zinder.zircon.node.client.Uploader;
import org.zinder.zircon.node.client.ZirconClient;
import org.zinder.zircon.node.config.Units;
import org.zinder.zircon.node.identity.NameKeyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code zircon put}. */
@Command(
        description = {
            "Publish a file or a directory, and print its link once it is saved.",
            "Repeat an interrupted command to resume it."
        })
final class PutCommand extends TransferCommand {
    private static final String DEFAULT_STREAM_NAME = "download";

    @Parameters(paramLabel = "PATH", description = "A file, a directory, or '-' for stdin.")
    Path path = Path.of("");

    @Option(
            names = "--name",
            converter = FileNameConverter.class,
            paramLabel = "NAME",
            description = "The name that readers see. Default: that of PATH.")
    @Nullable
    String name;

    @Option(
            names = "--exclude",
            paramLabel = "GLOB",
            description =
                    "Leave out what has this name, such as '*.tmp', or this path inside the directory. May be repeated.")
    List<String> excludePatterns = new ArrayList<>();

    @Option(names = "--hidden", description = "Also publish a directory's hidden files, such as .git.")
    boolean includesHidden;

    @Option(names = "--dry-run", description = "Print the paths that would be published, and send nothing.")
    boolean isDryRun;

    @Option(
            names = "--name-key",
            paramLabel = "KEY_FILE",
            description = "Also make it the next edition of this name (see 'zircon name create'). The printed link is"
                    + " that of the edition, and never changes.")
    @Nullable
    Path nameKeyFile;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Report(
            String link,
            String name,
            @Nullable String nameLink,
            @Nullable Long edition) {
        Report(String link, String name) {
            this(link, name, null, null);
        }
    }

    record DryRunReport(String name, long fileCount, long sizeBytes, List<String> paths) {}

    @Override
    ExitCode runTransfer() throws IOException {
        if (path.toString().isEmpty()) {
            // Java resolves the empty path to the working directory, which an unset shell variable must not publish.
            throw new IllegalArgumentException("PATH is empty");
        }
        NameKey nameKey = nameKeyFile == null ? null : NameKeyFile.read(nameKeyFile);
        if (isDryRun) {
            printDryRun();
            return ExitCode.SUCCESS;
        }
        Report report;
        try (ProgressBar progressBar = createProgressBar()) {
            if (path.toString().equals(STANDARD_STREAM)) {
                report = publishStream(StandardStreams.getInput(), progressBar);
            } else if (isStream()) {
                try (InputStream pipe = Files.newInputStream(path)) {
                    report = publishStream(pipe, progressBar);
                }
            } else {
                report = publishPath(progressBar);
            }
        }
        if (nameKey != null) {
            report = publishEdition(nameKey, report);
        }
        if (printsJson) {
            printJson(report);
        } else {
            getOutput().println(report.link());
        }
        // Nothing else records the link.
        if (!StandardStreams.commitOutput()) {
            throw new IOException(StandardStreams.OUTPUT_FAILURE + "; the content is saved as " + report.link());
        }
        return ExitCode.SUCCESS;
    }

    private Report publishStream(InputStream content, ProgressBar progressBar) throws IOException {
        Metadata metadata = Metadata.ofFile(Objects.requireNonNullElse(name, DEFAULT_STREAM_NAME));
        return new Report(createUploader(progressBar).upload(metadata, content).toUri(), metadata.name());
    }

    private Report publishPath(ProgressBar progressBar) throws IOException {
        LocalSource source = scanSource();
        FileLink link = createUploader(progressBar).upload(source);
        return new Report(link.toUri(), source.getMetadata().name());
    }

    private Report publishEdition(NameKey nameKey, Report content) throws IOException {
        try {
            ZirconClient client = new ZirconClient(dataDirectory.requireEndpoint());
            long number = client.publishEdition(nameKey, FileLink.parse(content.link()))
                    .number();
            printNotice("published as edition " + number);
            return new Report(content.link(), content.name(), nameKey.getLink().toUri(), number);
        } catch (IOException | RuntimeException e) {
            printNotice("the content is saved; to finish, run: zircon name publish KEY_FILE " + content.link());
            throw e;
        }
    }

    private boolean isStream() throws IOException {
        return path.toString().equals(STANDARD_STREAM)
                || Files.readAttributes(path, BasicFileAttributes.class).isOther();
    }

    private void printDryRun() throws IOException {
        if (isStream()) {
            throw new IllegalArgumentException("--dry-run needs a file or directory as PATH, got '" + path + "'");
        }
        LocalSource source = scanSource();
        if (printsJson) {
            printJson(new DryRunReport(
                    source.getMetadata().name(),
                    source.getFileCount(),
                    source.getSizeBytes(),
                    source.listPublishedPaths()));
        } else {
            source.listPublishedPaths().forEach(getOutput()::println);
            printNotice("nothing was published; files: " + source.getFileCount() + ", size: "
                    + Units.formatBytes(source.getSizeBytes()));
        }
    }

    private LocalSource scanSource() throws IOException {
        SourceFilter filter = new SourceFilter(includesHidden, excludePatterns);
        LocalSource source = new LocalSource(path, name, filter);
        if (nameKeyFile != null && source.containsFile(nameKeyFile)) {
            throw new IllegalArgumentException(
                    "PATH includes the private key " + nameKeyFile + "; move the key elsewhere, or use --exclude");
        }
        source.getSkippedPaths().forEach((skippedPath, reason) -> {
            switch (reason) {
                case HIDDEN ->
                    printNotice("skipping a hidden file or directory (--hidden publishes it): " + skippedPath);
                case PARTIAL_DOWNLOAD -> printNotice("skipping a partial download: " + skippedPath);
                case SPECIAL_FILE -> printNotice("skipping a symbolic link or special file: " + skippedPath);
                case EXCLUDED -> {}
            }
        });
        filter.getUnmatchedPatterns().forEach(pattern -> printNotice("--exclude '" + pattern + "' matches nothing"));
        return source;
    }

    private Uploader createUploader(ProgressBar progressBar) throws IOException {
        ZirconClient client = new ZirconClient(dataDirectory.requireEndpoint());
        return new Uploader(client, Uploader.getDefaultStateDirectory(), progressBar);
    }
}
