package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.zinder.zircon.testbed.cluster.ClusterNode;

/** The requests on names. Publications of one name start at different nodes, and may overlap. */
final class NameWorkload {
    /** Each name has its own neighborhood, so that a fault hits the holders of some. */
    private static final int NAME_COUNT = 4;

    private static final int EDITION_BYTES = 100;

    private final RecordingClient client;
    private final TraceScanner traceScanner;
    private final Supplier<Optional<ClusterNode>> nodeSelector;
    private final Consumer<Item> savedFileListener;
    private final Random random;
    private final List<Name> names = new CopyOnWriteArrayList<>();
    private final Set<Name> publishedNames = ConcurrentHashMap.newKeySet();

    NameWorkload(
            RecordingClient client,
            TraceScanner traceScanner,
            Supplier<Optional<ClusterNode>> nodeSelector,
            Consumer<Item> savedFileListener,
            Random random) {
        this.client = client;
        this.traceScanner = traceScanner;
        this.nodeSelector = nodeSelector;
        this.savedFileListener = savedFileListener;
        this.random = random;
    }

    /** Call this first. */
    void createNames() throws IOException, InterruptedException {
        while (names.size() < NAME_COUNT) {
            names.add(client.createName(nodeSelector.get().orElseThrow()));
            traceScanner.addName(names.getLast());
        }
    }

    /** The names that have an acknowledged edition. */
    Set<Name> getPublishedNames() {
        return publishedNames;
    }

    /** Another node resolves the name right after the acknowledgement. */
    void publishAndResolveEdition() throws InterruptedException {
        Name name = drawName();
        Item file = Item.createFile(random.nextLong(), EDITION_BYTES);
        Optional<ClusterNode> node = nodeSelector.get();
        Optional<Item> savedFile = node.isEmpty() ? Optional.empty() : client.insert(node.get(), file);
        savedFile.ifPresent(savedFileListener);
        // A node that is cut off cannot save the file, but must be asked for editions too.
        Optional<ClusterNode> publisher = nodeSelector.get();
        if (savedFile.isPresent()
                && publisher.isPresent()
                && client.publishEdition(publisher.get(), name, savedFile.get())) {
            publishedNames.add(name);
            resolveName(name);
        }
    }

    Name drawName() {
        return names.get(random.nextInt(names.size()));
    }

    /** Returns whether a random node sent an edition. */
    boolean resolveName(Name name) throws InterruptedException {
        Optional<ClusterNode> node = nodeSelector.get();
        return node.isPresent() && client.resolveName(node.get(), name);
    }
}
