package org.zinder.zircon.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Does for {@code java -jar} what {@code bin/zircon} does in the shell. The JVM's options do not cover {@code abort()}. */
final class CoreDumps {
    private static final int RLIMIT_CORE = 4;
    private static final Path FILTER_FILE = Path.of("/proc/self/coredump_filter");

    private CoreDumps() {}

    /**
     * Linux pipes a dump to a crash collector regardless of the size limit, unless that is exactly 1 byte. The call fails
     * only under a hard limit of 0, and the filter then omits all memory.
     */
    @SuppressWarnings("restricted")
    static void disableCoreDumps() throws IOException {
        Linker linker = Linker.nativeLinker();
        if (linker.defaultLookup().find("setrlimit").isPresent()) {
            MethodHandle setLimit = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setrlimit"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
            try (Arena arena = Arena.ofConfined()) {
                var _ = (int) setLimit.invokeExact(RLIMIT_CORE, arena.allocateFrom(JAVA_LONG, 1, 1));
            } catch (Throwable cause) {
                throw new IllegalStateException("the call of setrlimit failed", cause);
            }
        }
        if (Files.isWritable(FILTER_FILE)) {
            Files.writeString(FILTER_FILE, "0");
        }
    }
}
