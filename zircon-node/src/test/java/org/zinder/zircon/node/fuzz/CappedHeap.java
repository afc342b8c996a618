package org.zinder.zircon.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs a test's scenario in a JVM that exits when its small heap is full. */
public final class CappedHeap {
    private static final int TIMEOUT_MINUTES = 5;

    private CappedHeap() {}

    public static void assertMainSucceeds(Class<?> mainClass, int heapMebibytes, String... arguments) throws Exception {
        Path logFile = Fixtures.createTemporaryFile("output.log");
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMebibytes + "m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName());
        builder.command().addAll(List.of(arguments));
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            boolean succeeded = process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) && process.exitValue() == 0;
            assertThat(succeeded)
                    .as("exit with 0, after the output:%n%s", Files.readString(logFile))
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
    }
}
