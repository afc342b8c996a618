package org.zinder.zircon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.node.collection.CollectionUpdate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code zircon remove}. */
@Command(
        description = {
            "Remove files or directories from a collection, and print the new edition's link.",
            "They stay readable in earlier editions."
        })
final class RemoveCommand extends PublishCommand {
    @Parameters(
            paramLabel = "PATH",
            arity = "1..*",
            converter = FileNameConverter.class,
            description = "A path inside the collection, as 'zircon ls -R' prints it.")
    List<String> paths = new ArrayList<>();

    @Override
    ExitCode runTransfer() throws IOException {
        if (!hasBase()) {
            throw new IllegalArgumentException("give the collection with --name-key or --base");
        }
        CollectionUpdate update = new CollectionUpdate();
        paths.forEach(update::removePath);
        publishCollection(update, readNameKey());
        return ExitCode.SUCCESS;
    }
}
