package org.zinder.zircon.testbed.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code zircon} as one user, whose state and temporary files are in {@code homeDirectory}. */
record CommandRunner(Path launcher, Path homeDirectory, History history) {
    private static final long TIMEOUT_MICROS = 600_000_000;
    private static final long POLL_INTERVAL_MILLIS = 10;

    interface KillCondition {
        boolean isMet() throws IOException;
    }

    record Result(long startMicros, long endMicros, int exitCode, String stdout, String stderr) {}

    /** Sends SIGKILL once {@code killCondition} is met. The exit code is then {@link Event.Command#KILLED}. */
    Result runCommand(List<String> arguments, KillCondition killCondition) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(arguments);
        command.addFirst(launcher.toString());
        Files.createDirectories(homeDirectory);
        Path stdoutFile = Files.createTempFile("zircon-stdout", null);
        Path stderrFile = Files.createTempFile("zircon-stderr", null);
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectOutput(stdoutFile.toFile()).redirectError(stderrFile.toFile());
        List.of("XDG_STATE_HOME", "XDG_DATA_HOME", "XDG_CACHE_HOME", "TMPDIR")
                .forEach(variable -> builder.environment().put(variable, homeDirectory.toString()));
        try {
            long startMicros = history.getTimeMicros();
            int exitCode = waitForExit(builder.start(), startMicros, killCondition);
            return new Result(
                    startMicros,
                    history.getTimeMicros(),
                    exitCode,
                    Files.readString(stdoutFile).strip(),
                    Files.readString(stderrFile).strip());
        } finally {
            Files.delete(stdoutFile);
            Files.delete(stderrFile);
        }
    }

    /** Returns the stdout of a command that prepares a check, and throws unless it exits with 0. */
    String runSetupCommand(String... arguments) throws IOException, InterruptedException {
        Result result = runCommand(List.of(arguments), () -> false);
        if (result.exitCode() != 0) {
            throw new IOException(List.of(arguments) + " exited with " + result.exitCode() + ": " + result.stderr());
        }
        return result.stdout();
    }

    private int waitForExit(Process process, long startMicros, KillCondition killCondition)
            throws IOException, InterruptedException {
        try {
            while (!process.waitFor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                if (killCondition.isMet()) {
                    return Event.Command.KILLED;
                }
                if (history.getTimeMicros() - startMicros > TIMEOUT_MICROS) {
                    return Event.Command.TIMED_OUT;
                }
            }
            return process.exitValue();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
