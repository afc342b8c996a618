package org.zinder.zircon.testbed.web;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.zinder.zircon.core.file.DirectoryEncoder;
import org.zinder.zircon.core.file.EntryPaths;
import org.zinder.zircon.core.file.Metadata;
import org.zinder.zircon.node.client.ZirconClient;
import org.zinder.zircon.node.config.ApiEndpoint;
import tools.jackson.databind.JsonNode;

/** The calls to one node's HTTP API that prepare a browser test. */
record Gateway(ApiEndpoint endpoint) {
    String publishFile(String name, byte[] content) throws IOException {
        return publishContent(Metadata.ofFile(name), content);
    }

    String publishDirectory(String name, Map<String, byte[]> files) throws IOException {
        Map<String, byte[]> sortedFiles = new TreeMap<>(EntryPaths::compare);
        sortedFiles.putAll(files);
        var encoder = new DirectoryEncoder();
        sortedFiles.forEach((path, content) -> encoder.addEntry(path, content.length));
        var packed = new ByteArrayOutputStream();
        packed.writeBytes(encoder.finish());
        sortedFiles.values().forEach(packed::writeBytes);
        return publishContent(Metadata.ofDirectory(name), packed.toByteArray());
    }

    String createSignInUrl() throws IOException {
        return createUrl("/v1/sign-ins", Map.of());
    }

    String createTicketUrl(String link) throws IOException {
        return createUrl("/v1/tickets", Map.of("link", link));
    }

    private String publishContent(Metadata metadata, byte[] content) throws IOException {
        return new ZirconClient(endpoint)
                .publish(metadata, new ByteArrayInputStream(content))
                .toUri();
    }

    private String createUrl(String path, Map<String, String> request) throws IOException {
        JsonNode response = new ZirconClient(endpoint).postJson(path, request, JsonNode.class);
        return endpoint.url().resolve(response.path("url").asString()).toString();
    }
}
