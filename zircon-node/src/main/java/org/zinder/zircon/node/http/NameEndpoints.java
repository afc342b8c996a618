package org.zinder.zircon.node.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.file.FileLink;
import org.zinder.zircon.core.name.Edition;
import org.zinder.zircon.core.name.NameKey;
import org.zinder.zircon.core.name.NamePublisher;
import org.zinder.zircon.node.http.server.Exchange;
import org.zinder.zircon.node.http.server.Problem;
import org.zinder.zircon.node.identity.NameKeyFile;
import org.zinder.zircon.node.transfer.NameService;

/** Creates and resolves names, and publishes their editions. The node keeps no name's key. */
final class NameEndpoints {
    private final NameService names;

    /** {@code key} is the text of a key file. */
    record KeyResponse(String link, String key) {}

    /** {@code previous} is the link that the current edition must have, or empty if the name must have no edition.
     * {@code previousEdition} is the number of the edition with that link. */
    record EditionRequest(
            @Nullable String key,
            @Nullable String editionLink,
            @Nullable String previous,
            @Nullable Long previousEdition) {}

    record EditionResponse(String link, long edition, String editionLink) {
        EditionResponse(FileLink name, Edition edition) {
            this(name.toUri(), edition.number(), edition.link().toUri());
        }
    }

    NameEndpoints(NameService names) {
        this.names = names;
    }

    /** {@code POST /v1/names}. */
    void createName(Exchange exchange) throws IOException {
        NameKey key = NameKey.generate(new SecureRandom());
        exchange.sendJson(
                HttpResponseStatus.CREATED, new KeyResponse(key.getLink().toUri(), NameKeyFile.toText(key)));
    }

    /** {@code GET /v1/names/{id}}. */
    void resolveName(Exchange exchange, String id) throws IOException {
        FileLink name = FileLink.parseWithoutPath(id, "id");
        exchange.sendJson(HttpResponseStatus.OK, new EditionResponse(name, names.resolveName(name)));
    }

    /** {@code POST /v1/editions}. */
    void publishEdition(Exchange exchange) throws IOException {
        EditionRequest request = exchange.readJson(EditionRequest.class);
        if (request.key() == null || request.editionLink() == null) {
            throw Problem.badRequest("the body needs the fields key and editionLink");
        }
        NameKey key = NameKeyFile.parse(request.key());
        Edition edition = names.publishEdition(new NamePublisher.Request(
                key,
                FileLink.parseWithoutPath(request.editionLink(), "editionLink"),
                parsePrecondition(request.previous()),
                parseBaseNumber(request)));
        exchange.sendJson(HttpResponseStatus.CREATED, new EditionResponse(key.getLink(), edition));
    }

    private static long parseBaseNumber(EditionRequest request) {
        if (!(request.previousEdition() instanceof Long number)) {
            return NamePublisher.Request.NO_BASE_NUMBER;
        }
        if (request.previous() == null || request.previous().isEmpty()) {
            throw Problem.badRequest("previousEdition needs the link of that edition in previous");
        }
        return new Edition(number, FileLink.parseWithoutPath(request.previous(), "previous")).number();
    }

    private static NamePublisher.Precondition parsePrecondition(@Nullable String previous) {
        if (previous == null) {
            return _ -> true;
        }
        FileLink expectedLink = previous.isEmpty() ? null : FileLink.parseWithoutPath(previous, "previous");
        return link -> Objects.equals(link, expectedLink);
    }
}
