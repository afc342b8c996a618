package org.zinder.zircon.cli;

/** Runs an action if a signal, such as Ctrl-C, ends the process before {@link #close}. */
final class ShutdownNotice implements AutoCloseable {
    private final Thread hook;

    ShutdownNotice(Runnable action) {
        hook = new Thread(action);
        Runtime.getRuntime().addShutdownHook(hook);
    }

    static boolean isShuttingDown() {
        return !tryRemoveHook(new Thread(() -> {}));
    }

    @Override
    public void close() {
        tryRemoveHook(hook);
    }

    private static boolean tryRemoveHook(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
            return true;
        } catch (IllegalStateException shuttingDown) {
            return false;
        }
    }
}
