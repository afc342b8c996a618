package org.zinder.zircon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterCommandsTest {
    private final StringWriter errors = new StringWriter();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cluster up                                      | --dir
            cluster up --dir DIR --nodes 15                 | between 16 and
            cluster up --dir DIR --profile fast             | --profile
            cluster up --dir DIR --storage much             | not a size
            cluster up --dir DIR --host 127.0.0.1           | --network
            cluster up --dir DIR --host 127.0.0.1 --network DIR | holds no network
            cluster up --dir DIR --max-storage 1GB          | must exceed --storage
            cluster restart --dir DIR                       | --node
            cluster down --dir DIR                          | holds no cluster
            bench --dir DIR                                 | holds no cluster
            bench --dir DIR --duration 5                    | not a duration
            bench --dir DIR --cold-rate -1                  | at least 0
            bench --dir DIR --load -1                       | at least 0
            bench --dir DIR --churn none                    | returning or permanent
            bench --dir DIR --kill-fifth-at 2m              | outside --duration
            bench --dir DIR --phase late=soon               | --phase late
            bench preload --dir DIR --host-count 2          | --seed
            bench report DIR                                | no history file
            """)
    void badInputGivesOneLineAndExitCode2(String commandLine, String expectedText) {
        assertThat(runCommand(commandLine)).isEqualTo(2);
        assertThat(errors.toString()).hasLineCount(1).contains(expectedText);
    }

    @Test
    void nodeThatCannotBindItsPortFailsTheCommandWithTheCause() throws IOException {
        try (DatagramSocket occupant = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            int port = occupant.getLocalPort();
            assertThat(runCommand("network init DIR/net --seed 127.0.0.1:" + port))
                    .isZero();

            int exitCode = runCommand(
                    "cluster up --dir DIR/c --nodes 1 --network DIR/net --host 127.0.0.1 --first-port " + port);

            assertThat(runCommand("cluster down --dir DIR/c")).isZero();
            assertThat(exitCode).isEqualTo(1);
            assertThat(errors.toString())
                    .containsPattern("node 0 failed to start: port " + port + " .*ephemeral port range")
                    .doesNotContain("--listen");
        }
    }

    private int runCommand(String commandLine) {
        String[] arguments = Arrays.stream(commandLine.split(" ", -1))
                .map(argument -> argument.replace("DIR", directory.toString()))
                .toArray(String[]::new);
        return ZirconCommand.createCommandLine(arguments)
                .setErr(new PrintWriter(errors, true))
                .execute(arguments);
    }
}
