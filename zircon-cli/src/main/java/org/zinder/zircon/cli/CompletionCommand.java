package org.zinder.zircon.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code zircon completion}. */
@Command(description = "Print a completion script for bash and zsh. Load it with: source <(zircon completion)")
final class CompletionCommand implements Runnable {
    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Override
    public void run() {
        spec.commandLine().getOut().println(AutoComplete.bash("zircon", ZirconCommand.createCommandLine()));
    }
}
