package org.zinder.zircon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.core.collection.SearchQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code zircon search}. */
@Command(
        description = {
            "Find files by words of their path, title, author, year or language, one match per line.",
            "Without LINK, search the invite's home link."
        })
final class SearchCommand extends ListingCommand {
    @Parameters(
            paramLabel = "[LINK] WORD...",
            arity = "1..*",
            hideParamSyntax = true,
            description =
                    "A match has every WORD, in any case and with any accents. 'WORD*' matches the start of a word. LINK is as for 'zircon ls'.")
    List<String> arguments = new ArrayList<>();

    @Option(
            names = "--limit",
            paramLabel = "COUNT",
            description = "Stop after this many matches. Default: ${DEFAULT-VALUE}.")
    int limit = SearchQuery.DEFAULT_MATCH_LIMIT;

    @Override
    ExitCode runTransfer() throws IOException, InterruptedException {
        int wordIndex = arguments.getFirst().equals(STANDARD_STREAM) || resemblesLink(arguments.getFirst()) ? 1 : 0;
        String words = String.join(" ", arguments.subList(wordIndex, arguments.size()));
        if (words.isBlank()) {
            throw new IllegalArgumentException("WORD is missing");
        }
        if (limit < 1) {
            throw new IllegalArgumentException("--limit must be at least 1, got " + limit);
        }
        long matchCount = printItems(
                arguments.subList(0, wordIndex),
                true,
                (directories, target, onMatch) -> directories.searchFiles(target, words, limit, onMatch));
        if (matchCount == 0) {
            throw new CommandException(
                    ExitCode.NOT_FOUND,
                    "not found: no file has all of these words; 'WORD*' matches the start of a word");
        }
        if (matchCount == limit) {
            printNotice("stopped after " + limit + " matches; add a word, or raise --limit");
        }
        return ExitCode.SUCCESS;
    }
}
