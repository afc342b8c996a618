package org.zinder.zircon.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.zinder.zircon.node.files.NativeFunctions.callFunction;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;

/**
 * A descriptor of a regular file that the shell has opened. Java can only open that file again, and on Linux the result
 * shares neither the offset nor the access mode.
 */
record InheritedDescriptor(int number) {
    private static final int SEEK_END = 2;

    /** A write of no bytes fails only on a descriptor that cannot be written. */
    boolean isWritable() {
        return callFunction("write", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG), number, 0L, 0L)
                == 0;
    }

    void seekToEnd() throws IOException {
        if (callFunction("lseek", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT), number, 0L, SEEK_END)
                < 0) {
            throw new IOException("cannot move descriptor " + number + " to the end of its file");
        }
    }
}
