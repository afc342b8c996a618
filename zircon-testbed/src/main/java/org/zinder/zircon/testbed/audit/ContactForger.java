package org.zinder.zircon.testbed.audit;

import java.util.List;
import java.util.stream.Stream;
import org.zinder.zircon.core.host.Link;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Message;
import org.zinder.zircon.core.model.Contact;
import org.zinder.zircon.core.model.SignedContact;
import org.zinder.zircon.testbed.simulation.SimulatedNode;

/**
 * A seed that lists real guards, with their real proofs, at the address of a node of another color. That is its own
 * address where possible. It keeps some true contacts, since a reader who cannot join reveals nothing.
 */
record ContactForger(SimulatedNode seed, SimulatedNode otherColorNode) implements Interceptor {
    @Override
    public Message onSend(Link link, Message message) {
        if (!(message instanceof Message.Response(int requestId, Answer.SignedContacts(List<SignedContact> honest)))) {
            return message;
        }
        return new Message.Response(
                requestId,
                new Answer.SignedContacts(Stream.concat(
                                honest.stream().limit(8).map(this::forgeContact),
                                honest.reversed().stream().limit(4))
                        .toList()));
    }

    private SignedContact forgeContact(SignedContact honest) {
        Contact contact = honest.contact();
        SimulatedNode receiver = contact.color() == seed.getMember().color() ? otherColorNode : seed;
        return new SignedContact(
                new Contact(contact.id(), contact.color(), receiver.getAddress(), Integer.MAX_VALUE, false),
                honest.addressProof(),
                0);
    }
}
