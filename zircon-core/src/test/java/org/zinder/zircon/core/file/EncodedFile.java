package org.zinder.zircon.core.file;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinder.zircon.core.model.Chunk;

/** The chunks of a file whose block i starts with the number i. */
public record EncodedFile(FileLink link, FileLayout layout, List<Chunk> chunks) {
    private static final FileKey FILE_KEY = new FileKey(1, 2, 3, 4);
    private static final Metadata METADATA = Metadata.ofFile("a.pdf");

    public static EncodedFile encode(int blockCount) {
        FileEncoder encoder = new FileEncoder(FILE_KEY);
        List<Chunk> chunks = new ArrayList<>();
        IntStream.range(0, blockCount).forEach(index -> chunks.addAll(encoder.append(createBlock(index))));
        FileEncoder.Ending ending = encoder.finish(new byte[0], METADATA);
        chunks.addAll(ending.chunks());
        return new EncodedFile(ending.link(), ending.link().summary().getLayout(), chunks);
    }

    /** Writes what release 0.1.0 wrote, since a fixture with index blocks would take 30 MB. */
    public static EncodedFile encodeVersionOne(int blockCount) {
        ChunkCipher cipher = new ChunkCipher(FILE_KEY);
        FileLayout layout = new FileLayout(FileFormat.VERSION_1, (long) blockCount * ChunkCipher.BLOCK_BYTES);
        List<Chunk> content =
                encodeLevel(cipher, layout, 0, index -> index < blockCount ? createBlock(index) : new byte[0]);
        List<Chunk> indexChunks = layout.getTopLevel() == 0
                ? List.of()
                : encodeLevel(
                        cipher,
                        layout,
                        1,
                        index -> encodeKeys(content.stream().skip(1020L * index).limit(1020)));
        Stream<Chunk> listed = Stream.concat(
                indexChunks.stream(),
                content.stream().limit(indexChunks.isEmpty() ? content.size() : layout.getLeadingKeyCount()));
        Chunk root =
                cipher.encrypt(BlockPosition.ROOT.level(), 0, Manifest.encode(METADATA, layout, encodeKeys(listed)));
        return new EncodedFile(
                new FileLink(root.getKey(), FILE_KEY),
                layout,
                Stream.of(content, indexChunks, List.of(root))
                        .flatMap(List::stream)
                        .toList());
    }

    private static List<Chunk> encodeLevel(
            ChunkCipher cipher, FileLayout layout, int level, IntFunction<byte[]> blocks) {
        List<Chunk> chunks = new ArrayList<>();
        for (int blockIndex = 0; blockIndex < layout.getBlockCount(level); ) {
            Stripe stripe = layout.getStripe(level, blockIndex);
            ReedSolomon parity = ReedSolomon.createEncoder(stripe);
            for (int index = 0; index < stripe.dataCount(); index++, blockIndex++) {
                chunks.add(cipher.encrypt(level, blockIndex, blocks.apply(blockIndex)));
                parity.addShard(index, chunks.getLast());
            }
            IntStream.range(0, stripe.parityCount()).mapToObj(parity::getResult).forEach(chunks::add);
        }
        return chunks;
    }

    private static byte[] createBlock(int index) {
        return ByteBuffer.allocate(ChunkCipher.BLOCK_BYTES).putLong(index).array();
    }

    private static byte[] encodeKeys(Stream<Chunk> chunks) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        chunks.forEach(chunk -> bytes.writeBytes(chunk.getKey().toBytes()));
        return bytes.toByteArray();
    }
}
