package org.zinder.zircon.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.node.client.LocalSource;
import org.zinder.zircon.node.client.Uploader;
import org.zinder.zircon.node.client.ZirconClient;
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

    record Report(String link, String name) {}

    @Override
    ExitCode runTransfer() throws IOException {
        if (path.toString().isEmpty()) {
            // Java resolves the empty path to the working directory, which an unset shell variable must not publish.
            throw new IllegalArgumentException("PATH is empty");
        }
        Report report;
        try (ProgressBar progressBar = createProgressBar()) {
            if (path.toString().equals(STANDARD_STREAM)) {
                report = publishStream(System.in, progressBar);
            } else if (Files.readAttributes(path, BasicFileAttributes.class).isOther()) {
                try (InputStream pipe = Files.newInputStream(path)) {
                    report = publishStream(pipe, progressBar);
                }
            } else {
                report = publishPath(progressBar);
            }
        }
        if (printsJson) {
            printJson(report);
        } else {
            getOutput().println(report.link());
        }
        // System.out hides a full disk or a closed pipe, and nothing else records the link.
        if (System.out.checkError()) {
            throw new IOException("cannot write to standard output; the content is saved as " + report.link());
        }
        return ExitCode.SUCCESS;
    }

    private Report publishStream(InputStream content, ProgressBar progressBar) throws IOException {
        Metadata metadata = Metadata.ofFile(Objects.requireNonNullElse(name, DEFAULT_STREAM_NAME));
        return new Report(createUploader(progressBar).upload(metadata, content).toUri(), metadata.name());
    }

    private Report publishPath(ProgressBar progressBar) throws IOException {
        LocalSource source = new LocalSource(path, name);
        for (Path skippedPath : source.getSkippedPaths()) {
            spec.commandLine().getErr().println("zircon: skipping a symbolic link or special file: " + skippedPath);
        }
        FileLink link = createUploader(progressBar).upload(source);
        return new Report(link.toUri(), source.getMetadata().name());
    }

    private Uploader createUploader(ProgressBar progressBar) throws IOException {
        ZirconClient client = new ZirconClient(dataDirectory.requireEndpoint());
        return new Uploader(client, Uploader.getDefaultStateDirectory(), progressBar);
    }
}
