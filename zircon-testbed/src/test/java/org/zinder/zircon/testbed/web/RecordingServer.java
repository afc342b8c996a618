package org.zinder.zircon.testbed.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback TCP proxy that records what clients send. It counts even a connection that carries no request. */
final class RecordingServer implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final ByteArrayOutputStream received = new ByteArrayOutputStream();
    private final int targetPort;

    RecordingServer(int targetPort) throws IOException {
        this.targetPort = targetPort;
        Thread.startVirtualThread(this::acceptConnections);
    }

    String getAuthority() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    int getConnectionCount() {
        return connectionCount.get();
    }

    String getReceivedText() {
        return received.toString(ISO_8859_1);
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                connectionCount.incrementAndGet();
                Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                Thread.startVirtualThread(() -> copyBytes(client, target, true));
                Thread.startVirtualThread(() -> copyBytes(target, client, false));
            }
        } catch (IOException _) {
            // The listener was closed.
        }
    }

    private void copyBytes(Socket source, Socket sink, boolean recorded) {
        byte[] buffer = new byte[65_536];
        try (source;
                sink) {
            sink.setTcpNoDelay(true);
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
                if (recorded) {
                    received.write(buffer, 0, count);
                }
                sink.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException _) {
            // Either side closed the connection.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
