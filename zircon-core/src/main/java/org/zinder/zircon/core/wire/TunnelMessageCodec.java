package org.zinder.zircon.core.wire;

import java.nio.ByteBuffer;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.message.TunnelMessage;

/** The plaintext of tunnel frames, padded with zeros to one of two sizes. */
public final class TunnelMessageCodec {
    private static final int SUBMIT = 1;
    private static final int PROBE = 2;
    private static final int RECEIPT = 3;
    private static final int RESULT = 4;

    private TunnelMessageCodec() {}

    public static byte[] encode(TunnelMessage message) {
        ByteBuffer buffer = ByteBuffer.allocate(message.getPaddedSizeBytes());
        WireWriter writer = new WireWriter(buffer).writeInt(message.requestId());
        switch (message) {
            case TunnelMessage.Submit submit ->
                QueryCodec.writeOperation(writer.writeByte(SUBMIT), submit.operation())
                        .writeByte(submit.allowedColors().bits());
            case TunnelMessage.Probe _ -> writer.writeByte(PROBE);
            case TunnelMessage.Receipt _ -> writer.writeByte(RECEIPT);
            case TunnelMessage.Result result -> AnswerCodec.writeAnswer(writer.writeByte(RESULT), result.answer());
        }
        return buffer.array();
    }

    /** Decodes all remaining bytes of {@code buffer} as one padded message. */
    public static TunnelMessage decode(ByteBuffer buffer) {
        int sizeBytes = buffer.remaining();
        TunnelMessage message = readMessage(new WireReader(buffer));
        if (sizeBytes != message.getPaddedSizeBytes()) {
            throw new MalformedMessageException(
                    "tunnel message has " + sizeBytes + " bytes, expected " + message.getPaddedSizeBytes());
        }
        return message;
    }

    private static TunnelMessage readMessage(WireReader reader) {
        int requestId = reader.readInt();
        int tag = reader.readByte();
        return switch (tag) {
            case SUBMIT -> {
                if (!(QueryCodec.readOperation(reader) instanceof Operation.OnChunk operation)) {
                    throw new MalformedMessageException("a tunnel carries only operations on chunks");
                }
                yield new TunnelMessage.Submit(requestId, operation, reader.readColorSet());
            }
            case PROBE -> new TunnelMessage.Probe(requestId);
            case RECEIPT -> new TunnelMessage.Receipt(requestId);
            case RESULT -> new TunnelMessage.Result(requestId, AnswerCodec.readAnswer(reader));
            default -> throw WireReader.createTagError("tunnel message", tag);
        };
    }
}
