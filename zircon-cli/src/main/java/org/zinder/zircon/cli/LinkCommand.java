package org.zinder.zircon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.zinder.zircon.core.file.LinkTarget;
import picocli.CommandLine.Parameters;

/** A command whose only parameter is a link. */
abstract class LinkCommand extends ReadCommand {
    @Parameters(paramLabel = "LINK", arity = "1..*", hideParamSyntax = true, description = LINK_DESCRIPTION)
    List<String> linkArguments = new ArrayList<>();

    final LinkTarget parseTarget() throws IOException {
        return parseTarget(linkArguments);
    }
}
