package org.zinder.zircon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.node.client.DirectoryClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code zircon ls}. */
@Command(description = "List a directory, one entry per line. Without LINK, list the invite's home link.")
final class ListCommand extends ListingCommand {
    @Parameters(paramLabel = "[LINK]", arity = "0..*", hideParamSyntax = true, description = LINK_DESCRIPTION)
    List<String> linkArguments = new ArrayList<>();

    @Option(
            names = {"-R", "--recursive"},
            description = "List the files at any depth.")
    boolean isRecursive;

    @Override
    ExitCode runTransfer() throws IOException, InterruptedException {
        Lister recursiveLister = (directories, target, onItem) -> directories.listEntries(target, entry -> {
            if (!entry.getPath().equals(target.path() + "/")) {
                onItem.accept(entry.toListingItem());
            }
        });
        printItems(linkArguments, false, isRecursive ? recursiveLister : DirectoryClient::listChildren);
        return ExitCode.SUCCESS;
    }
}
