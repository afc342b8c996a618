package org.zinder.zircon.testbed.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * A node process's answer to {@code cluster.json}.
 *
 * @param revision the last revision whose crashes and partition are in effect
 * @param startErrors the cause for each node that failed to start, by node index
 */
record ProcessReport(int version, long revision, Map<Integer, String> startErrors) {
    static final int VERSION = 1;

    static ProcessReport read(ClusterDirectory directory, String processId) throws IOException {
        Path file = directory.getReportFile(processId);
        return Files.exists(file)
                ? JsonFiles.read(file, ProcessReport.class, VERSION)
                : new ProcessReport(VERSION, 0, Map.of());
    }
}
