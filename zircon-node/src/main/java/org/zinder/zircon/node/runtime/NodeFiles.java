package org.zinder.zircon.node.runtime;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.config.LockedDataDirectory;
import org.zinder.zircon.node.config.NodeConfig;
import org.zinder.zircon.node.identity.Invite;

/**
 * What a node keeps on disk, apart from chunks.
 *
 * @param endpointPublisher makes the API at an address known to other commands, if any may use it
 */
record NodeFiles(
        Invite invite,
        FileStateStore stateStore,
        String apiToken,
        Function<InetSocketAddress, ApiEndpoint> endpointPublisher) {
    /** Opens the files that {@code config} names, and pushes whatever must be closed to {@code resources}. */
    interface Opener {
        NodeFiles openFiles(NodeConfig config, Executor diskExecutor, ResourceStack resources) throws IOException;
    }

    static NodeFiles openDataDirectory(NodeConfig config, Executor diskExecutor, ResourceStack resources)
            throws IOException {
        LockedDataDirectory directory =
                resources.push(LockedDataDirectory.open(config.dataDirectory(), config.inviteFile()));
        Path stateFile = directory.getLayout().getStateFile();
        FileStateStore stateStore = resources.push(new FileStateStore(stateFile, diskExecutor, state -> {
            directory.upgradeFormatVersion();
            FileStateStore.writeState(stateFile, state);
        }));
        return new NodeFiles(directory.getInvite(), stateStore, directory.getApiToken(), directory::publishEndpoint);
    }

    /** The invite and the token stay in memory, so a process that is killed leaves neither behind ({@code no-traces}). */
    static NodeFiles openReaderState(NodeConfig config, Executor diskExecutor, ResourceStack resources)
            throws IOException {
        Invite invite = Invite.read(Objects.requireNonNull(config.inviteFile()));
        if (invite.getMember().role() != Role.READER) {
            throw new IllegalArgumentException(config.inviteFile() + " is not a reader invite");
        }
        SharedStateFile stateFile = resources.push(new SharedStateFile(config.dataDirectory(), invite));
        String token = ApiEndpoint.generateToken();
        return new NodeFiles(
                invite,
                resources.push(stateFile.openStore(diskExecutor)),
                token,
                address -> ApiEndpoint.create(address, token));
    }
}
