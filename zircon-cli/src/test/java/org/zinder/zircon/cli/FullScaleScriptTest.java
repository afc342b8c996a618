package org.zinder.zircon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The steps of {@code bin/full-scale} that start no node. */
@EnabledOnOs(OS.LINUX)
class FullScaleScriptTest {
    @TempDir
    Path plan;

    @BeforeEach
    void writePlan() throws IOException {
        Files.writeString(plan.resolve("parameters"), "200 120 1\n");
        Files.writeString(plan.resolve("hosts"), "a\nb\nc\nd\ne\nf\ng\nh\ni\nj\n");
    }

    @Test
    void scheduleCutsOffOneFifthAndPowersOffAnother() throws Exception {
        assertThat(runScript("schedule PLAN 1000", 0)).isEqualTo("""
                1000 join 2000 nodes on 10 hosts
                1190 preload
                1495 peak
                1615 crowd
                1755 FAULT cut-off g h
                1825 FAULT heal
                1905 FAULT power-loss i j
                1985 read-back
                """);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            start                             | usage
            schedule PLAN noon                | START must be a non-negative integer
            schedule PLAN/other 0             | holds no plan
            run PLAN 0 10 PLAN/c PLAN/r       | HOST_INDEX must be below 10
            prepare PLAN/new 200 120 a b      | multiple of 5
            prepare PLAN/new 200 30 a b c d e | at least 60
            """)
    void badInputGivesOneLine(String commandLine, String expectedText) throws Exception {
        assertThat(runScript(commandLine, 1)).hasLineCount(1).contains(expectedText);
    }

    private String runScript(String commandLine, int expectedExitCode) throws IOException, InterruptedException {
        Stream<String> arguments =
                Arrays.stream(commandLine.split(" ", -1)).map(argument -> argument.replace("PLAN", plan.toString()));
        Process process = new ProcessBuilder(Stream.concat(Stream.of("bash", "../bin/full-scale"), arguments)
                        .toList())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
