package org.zinder.zircon.node.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.zinder.zircon.node.fuzz.Fixtures;
import org.zinder.zircon.node.fuzz.FuzzTarget;

/** The input is tried as an invite's text, and as a payload under a valid checksum. */
class InviteFuzzTest implements FuzzTarget {
    private final Invite original = Fixtures.readInvite();

    @Override
    public List<byte[]> createSeeds() {
        byte[] payload = Armor.INVITE.decode(
                InviteTest.readFixture("invite-v2.txt"), buffer -> Fields.readBytes(buffer, buffer.remaining()));
        return List.of(original.toText().getBytes(ISO_8859_1), payload);
    }

    @Override
    public boolean checkInput(byte[] input) {
        return checkText(new String(input, ISO_8859_1))
                || checkText(Armor.INVITE.encode(buffer -> buffer.put(input, 0, Math.min(input.length, 32_000))));
    }

    private boolean checkText(String text) {
        Invite invite;
        try {
            invite = Invite.parse(text);
        } catch (InvalidIdentityException refusal) {
            return false;
        }
        assertThat(invite.getMember()).isEqualTo(original.getMember());
        assertThat(Invite.parse(invite.toText()).getSeedsWithIdentities()).isEqualTo(invite.getSeedsWithIdentities());
        return true;
    }
}
