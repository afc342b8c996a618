package org.zinder.zircon.node.fuzz;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The entry points that Jazzer finds by name. */
public final class JazzerDriver {
    private static FuzzTarget target;

    private JazzerDriver() {}

    /** {@code arguments} are the class name of a {@link FuzzTarget} and the corpus directory, which gets its seeds. */
    public static void fuzzerInitialize(String[] arguments) throws Exception {
        var constructor =
                Class.forName(arguments[0]).asSubclass(FuzzTarget.class).getDeclaredConstructor();
        constructor.setAccessible(true);
        target = constructor.newInstance();
        List<byte[]> seeds = target.createSeeds();
        for (int index = 0; index < seeds.size(); index++) {
            Files.write(Path.of(arguments[1], "seed-" + index), seeds.get(index));
        }
    }

    public static void fuzzerTestOneInput(byte[] input) throws Exception {
        target.checkInput(input);
    }
}
