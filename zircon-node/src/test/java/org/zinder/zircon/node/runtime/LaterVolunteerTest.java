package org.zinder.zircon.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinder.zircon.core.host.StateStore.SavedGuard;
import org.zinder.zircon.core.host.StateStore.SavedState;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.NodeId;
import org.zinder.zircon.core.model.Role;
import org.zinder.zircon.core.model.SavedEvidence;
import org.zinder.zircon.core.model.Seed;
import org.zinder.zircon.core.model.SizeHistory;
import org.zinder.zircon.node.config.Addresses;
import org.zinder.zircon.node.identity.Authority;

class LaterVolunteerTest {
    private static final InetSocketAddress SEED_ADDRESS = Addresses.parseUnresolved("127.0.0.1:9");

    /** The volunteer's guards have the reader's address, so she must not send keys to their color. */
    @Test
    @ExpectedToFail(
            value = "a confined volunteer of another color than the user's reader records no conflict",
            withExceptions = AssertionError.class)
    void readerDoesNotContinueInAnotherColorThanALaterVolunteer(@TempDir Path directory) throws IOException {
        Authority authority = Authority.createInMemory(List.of(SEED_ADDRESS), 12);
        Seed seed = new Seed(SEED_ADDRESS, new Seed.Identity(new NodeId(3, 4), Color.RED));
        new SharedColor(directory, authority.mintInvite(Role.READER))
                .recordState(new SavedState(Color.RED, seed, List.of(), List.of(), SizeHistory.UNKNOWN, null));
        Contact guard = new Contact(new NodeId(1, 0), Color.BLUE, Addresses.parse("127.0.0.1:9"), 1, false);
        new SharedColor(directory, authority.mintInvite(Role.VOLUNTEER))
                .recordState(new SavedState(
                        Color.BLUE,
                        null,
                        List.of(new SavedGuard(guard, 0)),
                        List.of(),
                        SizeHistory.UNKNOWN,
                        null,
                        null,
                        true,
                        SavedEvidence.createInitial(SizeHistory.UNKNOWN)));

        SavedState adopted = new SharedColor(directory, authority.mintInvite(Role.READER)).adoptColor(null);

        assertThat(adopted.hasColorConflict() || adopted.color() == Color.BLUE)
                .as("a reader of color %s has stopped or has the volunteer's color", adopted.color())
                .isTrue();
    }
}
