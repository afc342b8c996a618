package org.zinder.zircon.core.wire;

import java.net.InetSocketAddress;
import org.zinder.zircon.core.message.ContactNotice;
import org.zinder.zircon.core.model.Opaque;
import org.zinder.zircon.core.model.SignedContact;

/** The format of signed contacts. */
final class ContactCodec {
    /** A node lists its 8 ring neighbors of one color and itself. */
    static final int MAX_SIGNED_CONTACT_COUNT = 12;

    /** Nodes pass their neighbors' proofs on unverified, and a full list of them must fit into a message. */
    private static final int MAX_PROOF_BYTES = 1024;

    private ContactCodec() {}

    static WireWriter writeNotice(WireWriter writer, ContactNotice notice) {
        Opaque proof = notice.addressProof();
        writer.writeAddress(notice.address()).writeByte(notice.guardLoad()).writeBoolean(proof != null);
        return proof == null ? writer : writer.writeOpaque(proof);
    }

    static ContactNotice readNotice(WireReader reader) {
        InetSocketAddress address = reader.readAddress();
        int guardLoad = reader.readByte();
        return new ContactNotice(address, reader.readBoolean() ? readProof(reader) : null, guardLoad);
    }

    static WireWriter writeSignedContact(WireWriter writer, SignedContact signed) {
        return writer.writeContact(signed.contact())
                .writeOpaque(signed.addressProof())
                .writeByte(signed.guardLoad());
    }

    static SignedContact readSignedContact(WireReader reader) {
        return new SignedContact(reader.readContact(), readProof(reader), reader.readByte());
    }

    private static Opaque readProof(WireReader reader) {
        Opaque proof = reader.readOpaque();
        if (proof.getSizeBytes() > MAX_PROOF_BYTES) {
            throw new MalformedMessageException(
                    "an address proof has at most " + MAX_PROOF_BYTES + " bytes, got " + proof.getSizeBytes());
        }
        return proof;
    }
}
