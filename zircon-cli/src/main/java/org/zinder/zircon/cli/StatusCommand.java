package org.zinder.zircon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.util.concurrent.Callable;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.node.runtime.StatusReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code zircon status}. */
@Command(description = "Show the local node's state and explain its problems.")
final class StatusCommand implements Callable<Integer> {
    private static final int TIMEOUT_MILLIS = 10_000;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Mixin
    DataDirectoryOption dataDirectory = new DataDirectoryOption();

    @Option(names = "--json", description = "Print the JSON of GET /v1/status.")
    boolean printsJson;

    @Override
    public Integer call() throws IOException {
        String json = fetchStatus(dataDirectory.requireEndpoint());
        PrintWriter output = spec.commandLine().getOut();
        if (printsJson) {
            output.println(json.strip());
        } else {
            StatusText.formatLines(JsonMapper.shared().readValue(json, StatusReport.class))
                    .forEach(output::println);
        }
        return ExitCode.SUCCESS.getValue();
    }

    private static String fetchStatus(ApiEndpoint endpoint) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) endpoint.url().resolve("/v1/status").toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Authorization", "Bearer " + endpoint.token());
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        try (InputStream body = connection.getInputStream()) {
            return new String(body.readAllBytes(), UTF_8);
        } catch (IOException exception) {
            throw new IOException(
                    "the node at " + endpoint.url() + " does not answer: " + exception.getMessage(), exception);
        }
    }
}
