package org.zinder.zircon.node.portmapping;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.jupnp.DefaultUpnpServiceConfiguration;
import org.jupnp.UpnpService;
import org.jupnp.UpnpServiceImpl;
import org.jupnp.controlpoint.ActionCallback;
import org.jupnp.model.action.ActionException;
import org.jupnp.model.action.ActionInvocation;
import org.jupnp.model.message.header.UDADeviceTypeHeader;
import org.jupnp.model.meta.RemoteDevice;
import org.jupnp.model.meta.RemoteService;
import org.jupnp.model.types.ServiceType;
import org.jupnp.model.types.UDADeviceType;
import org.jupnp.model.types.UDAServiceType;
import org.jupnp.registry.DefaultRegistryListener;
import org.jupnp.registry.Registry;
import org.jupnp.transport.spi.MulticastReceiver;
import org.jupnp.transport.spi.NetworkAddressFactory;
import org.jupnp.transport.spi.StreamClient;
import org.jupnp.transport.spi.StreamServer;

/** The connection service of a UPnP Internet Gateway Device. All methods block. */
final class Gateway implements AutoCloseable {
    private static final List<ServiceType> SERVICE_TYPES =
            List.of(new UDAServiceType("WANIPConnection"), new UDAServiceType("WANPPPConnection"));
    private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(8);
    private static final int MAX_RESPONSE_DELAY_SECONDS = 1;
    private static final int ONLY_PERMANENT_LEASES_ERROR = 725;

    private final UpnpService upnp;
    private final RemoteService service;

    private Gateway(UpnpService upnp, RemoteService service) {
        this.upnp = upnp;
        this.service = service;
    }

    /** Searches the local networks by multicast, and returns the first gateway that answers. */
    static Gateway discover() throws IOException {
        CompletableFuture<@Nullable RemoteService> found = new CompletableFuture<>();
        UpnpService upnp = new UpnpServiceImpl(new ClientConfiguration());
        upnp.startup();
        upnp.getRegistry().addListener(new DefaultRegistryListener() {
            @Override
            public void remoteDeviceAdded(Registry registry, RemoteDevice device) {
                listConnectionServices(device).forEach(found::complete);
            }
        });
        upnp.getRegistry().getRemoteDevices().stream()
                .flatMap(Gateway::listConnectionServices)
                .forEach(found::complete);
        upnp.getControlPoint()
                .search(
                        new UDADeviceTypeHeader(new UDADeviceType("InternetGatewayDevice")),
                        MAX_RESPONSE_DELAY_SECONDS);
        RemoteService service = found.completeOnTimeout(null, DISCOVERY_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
        if (service == null) {
            upnp.shutdown();
            throw new IOException("no UPnP gateway answered within " + DISCOVERY_TIMEOUT.toSeconds() + " s");
        }
        return new Gateway(upnp, service);
    }

    /** Forwards the gateway's UDP {@code port} to the same port of this machine. */
    void addMapping(int port, Duration lease) throws IOException {
        String client = service.getDevice()
                .getRoot()
                .getIdentity()
                .getDiscoveredOnLocalAddress()
                .getHostAddress();
        ActionException failure = invokeAction(
                "AddPortMapping",
                port,
                Map.of(
                        "NewInternalClient",
                        client,
                        "NewInternalPort",
                        String.valueOf(port),
                        "NewEnabled",
                        "1",
                        "NewPortMappingDescription",
                        "UDP",
                        "NewLeaseDuration",
                        String.valueOf(lease.toSeconds())));
        if (failure != null && failure.getErrorCode() == ONLY_PERMANENT_LEASES_ERROR && !lease.isZero()) {
            addMapping(port, Duration.ZERO);
        } else {
            requireSuccess(failure);
        }
    }

    void deleteMapping(int port) throws IOException {
        requireSuccess(invokeAction("DeletePortMapping", port, Map.of()));
    }

    @Override
    public void close() {
        upnp.shutdown();
    }

    private static Stream<RemoteService> listConnectionServices(RemoteDevice device) {
        return SERVICE_TYPES.stream().flatMap(type -> Arrays.stream(device.findServices(type)));
    }

    private @Nullable ActionException invokeAction(String name, int port, Map<String, String> arguments)
            throws IOException {
        try {
            ActionInvocation<RemoteService> invocation = new ActionInvocation<>(service.getAction(name));
            invocation.setInput("NewExternalPort", String.valueOf(port));
            invocation.setInput("NewProtocol", "UDP");
            arguments.forEach(invocation::setInput);
            new ActionCallback.Default(invocation, upnp.getControlPoint()).run();
            return invocation.getFailure();
        } catch (RuntimeException exception) {
            throw new IOException("the gateway does not offer the standard action " + name, exception);
        }
    }

    private static void requireSuccess(@Nullable ActionException failure) throws IOException {
        if (failure != null) {
            throw new IOException("the gateway answered with UPnP error " + failure.getErrorCode(), failure);
        }
    }

    /** A control point that accepts no connection and no announcement, and therefore needs no HTTP server. */
    private static final class ClientConfiguration extends DefaultUpnpServiceConfiguration {
        @Override
        public StreamClient<?> createStreamClient() {
            return new UrlStreamClient(getSyncProtocolExecutorService());
        }

        @Override
        public @Nullable StreamServer<?> createStreamServer(NetworkAddressFactory addresses) {
            return null;
        }

        @Override
        public @Nullable MulticastReceiver<?> createMulticastReceiver(NetworkAddressFactory addresses) {
            return null;
        }
    }
}
