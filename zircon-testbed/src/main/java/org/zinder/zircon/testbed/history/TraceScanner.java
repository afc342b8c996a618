package org.zinder.zircon.testbed.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.zinder.zircon.testbed.cluster.ClusterNode;

/** Searches logs, metrics, status and state files for the keys, links and file names that clients have sent. */
final class TraceScanner {
    /** An abbreviated key is a trace too. 12 hexadecimal digits do not match by chance. */
    private static final int FRAGMENT_LENGTH = 12;

    private final Set<String> fragments = ConcurrentHashMap.newKeySet();

    void addItem(Item item) {
        addPrefix(item.name());
        if (!item.isFile()) {
            byte[] key = HexFormat.of().parseHex(item.id());
            addPrefix(Base64.getEncoder().encodeToString(key));
            addPrefix(Base64.getUrlEncoder().encodeToString(key));
        } else if (item.id().length() >= FRAGMENT_LENGTH) {
            addPrefix(item.id());
        }
    }

    void addName(Name name) {
        addPrefix(name.id());
    }

    Event.TraceScan scanNodes(List<ClusterNode> nodes, RecordingClient client)
            throws IOException, InterruptedException {
        List<String> findings = new ArrayList<>();
        int sourceCount = 0;
        for (ClusterNode node : nodes) {
            for (Path file : List.of(Path.of(node.logFile()), Path.of(node.dataDir(), "state.json"))) {
                if (Files.exists(file)) {
                    sourceCount++;
                    findTrace(Files.readString(file, ISO_8859_1)).ifPresent(text -> findings.add(file + ": " + text));
                }
            }
            for (String path : node.crashed() ? List.<String>of() : List.of("/metrics", "/v1/status")) {
                Optional<String> body = client.readText(node, path);
                sourceCount += body.isPresent() ? 1 : 0;
                body.flatMap(this::findTrace)
                        .ifPresent(text -> findings.add(path + " of node " + node.index() + ": " + text));
            }
        }
        return new Event.TraceScan(sourceCount, findings);
    }

    /** Searches the paths and the contents of the files under {@code root}. */
    Event.TraceScan scanFiles(Path root) throws IOException {
        List<Path> files = FileTrees.listFiles(root);
        List<String> findings = new ArrayList<>();
        for (Path file : files) {
            findTrace(file + Files.readString(file, ISO_8859_1)).ifPresent(text -> findings.add(file + ": " + text));
        }
        return new Event.TraceScan(files.size(), findings);
    }

    Optional<String> findTrace(String text) {
        String lowerCaseText = text.toLowerCase(Locale.ROOT);
        for (int start = 0; start + FRAGMENT_LENGTH <= lowerCaseText.length(); start++) {
            String fragment = lowerCaseText.substring(start, start + FRAGMENT_LENGTH);
            if (fragments.contains(fragment)) {
                return Optional.of(fragment);
            }
        }
        return Optional.empty();
    }

    void addPrefix(String text) {
        fragments.add(text.substring(0, FRAGMENT_LENGTH).toLowerCase(Locale.ROOT));
    }
}
