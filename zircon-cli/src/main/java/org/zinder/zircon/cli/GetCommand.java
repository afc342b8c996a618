package org.zinder.zircon.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.node.client.Downloader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code zircon get}. */
@Command(
        description = {
            "Download a file or a directory, and print where it was saved.",
            "Repeat an interrupted command to resume it."
        })
final class GetCommand extends ReadCommand {
    @Option(
            names = {"-o", "--output"},
            paramLabel = "PATH",
            converter = FileNameConverter.class,
            description = "The output path, an existing directory to save into, or '-' for stdout. Default: the"
                    + " published name in the working directory.")
    String output = ".";

    record Report(String path, long fileCount, long sizeBytes, long resumedBytes) {}

    @Override
    ExitCode runTransfer() throws IOException, InterruptedException {
        LinkTarget target = parseTarget();
        Path path = Path.of(output);
        if (printsJson && (output.equals(STANDARD_STREAM) || isSpecialFile(path))) {
            throw new IllegalArgumentException("--json needs a file or directory as --output, got '" + output + "'");
        }
        if (output.equals(STANDARD_STREAM)) {
            // System.out would hide a closed pipe or a full disk.
            writeToStream(target, new FileOutputStream(FileDescriptor.out));
            return ExitCode.SUCCESS;
        }
        if (isSpecialFile(path)) {
            // Renaming would replace the device or pipe itself, such as /dev/null.
            try (OutputStream stream = Files.newOutputStream(path)) {
                writeToStream(target, stream);
            }
        } else if (Files.isSymbolicLink(path) && Files.isRegularFile(path)) {
            saveToPath(target, path.toRealPath());
        } else {
            saveToPath(target, output.endsWith("/") ? Files.createDirectories(path) : path);
        }
        return ExitCode.SUCCESS;
    }

    private static boolean isSpecialFile(Path path) {
        return Files.exists(path) && !Files.isRegularFile(path) && !Files.isDirectory(path);
    }

    private void writeToStream(LinkTarget target, OutputStream stream) throws IOException, InterruptedException {
        try (ProgressBar progressBar = createProgressBar()) {
            new Downloader(connect(), progressBar).download(target, stream);
        }
    }

    private void saveToPath(LinkTarget target, Path path) throws IOException, InterruptedException {
        Downloader.Result result;
        try (ProgressBar progressBar = createProgressBar()) {
            result = new Downloader(connect(), progressBar).download(target, path);
        }
        if (printsJson) {
            printJson(new Report(
                    result.path().toString(), result.fileCount(), result.sizeBytes(), result.resumedBytes()));
        } else {
            getOutput().println(result.path());
        }
    }
}
