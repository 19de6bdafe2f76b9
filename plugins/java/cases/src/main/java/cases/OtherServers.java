package cases;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Context;
import io.undertow.Undertow;
import io.undertow.server.HttpServerExchange;
import io.undertow.server.handlers.BlockingHandler;
import io.undertow.util.HttpString;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.glassfish.grizzly.http.server.HttpHandler;
import org.glassfish.grizzly.http.server.NetworkListener;
import org.reactivestreams.Publisher;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.netty.http.HttpProtocol;
import reactor.netty.http.server.HttpServer;
import reactor.netty.http.server.HttpServerRequest;
import reactor.netty.http.server.HttpServerResponse;
import reactor.netty.resources.LoopResources;

/** Each path starts a server of another make, and answers with its address. */
@RestController
public class OtherServers {
    private static final String HOST = "127.0.0.1";
    private static final String TRAIL = "backtrail-trail";
    private static final long ENDLESS = 1L << 40;
    private static final CompletableFuture<Closeable> SUBSCRIBER = new CompletableFuture<>();

    private static final LoopResources NETTYS_LOOPS = LoopResources.create("cases");

    @GetMapping("/netty")
    String startNetty() {
        return HOST + ":"
                + HttpServer.create()
                        .runOn(NETTYS_LOOPS)
                        .host(HOST)
                        .protocol(HttpProtocol.HTTP11, HttpProtocol.H2C)
                        .handle(OtherServers::serveInNetty)
                        .bindNow()
                        .port();
    }

    private static Publisher<Void> serveInNetty(HttpServerRequest request, HttpServerResponse response) {
        return switch (request.path()) {
            case "fail" ->
                request.receive().then(Mono.defer(() -> response.status(500).send()));
            case "short" -> response.header("content-length", "2").sendString(Flux.just("."));
            case "break" -> response.sendHeaders().then(Mono.error(new IllegalStateException("out of parcels")));
            case "stream" -> response.sendHeaders().neverComplete();
            case "endless" ->
                response.header("content-length", "" + ENDLESS)
                        .sendByteArray(Flux.generate(body -> body.next(new byte[10_000])));
            case "hang" -> Mono.<Void>never().doOnSubscribe(begun -> System.out.println("hanging"));
            case "owe" ->
                response.header("content-length", "2").sendString(Flux.just(".").concatWith(Flux.never()));
            case "stop" -> NETTYS_LOOPS.disposeLater(Duration.ZERO, Duration.ZERO);
            case "inject" -> {
                inject(response::header);
                yield response.send();
            }
            case "copy" -> response.header(TRAIL, "copied").send();
            default -> response.send();
        };
    }

    @GetMapping("/undertow")
    String startUndertow() {
        Undertow server = Undertow.builder()
                .addHttpListener(0, HOST, new BlockingHandler(OtherServers::serveInUndertow))
                .build();
        server.start();
        return HOST + ":" + ((InetSocketAddress) server.getListenerInfo().get(0).getAddress()).getPort();
    }

    private static void serveInUndertow(HttpServerExchange exchange) throws IOException {
        switch (exchange.getRequestPath()) {
            case "/short" -> writeOneByte(exchange.setResponseContentLength(2).getOutputStream());
            case "/endless" ->
                writeUntilLeft(exchange.setResponseContentLength(ENDLESS).getOutputStream());
            case "/stream" -> {
                writeOneByte(exchange.getOutputStream());
                SUBSCRIBER.complete(exchange.getConnection());
                new Semaphore(0).acquireUninterruptibly();
            }
            case "/owe" ->
                writeOneByteAndWait(exchange.setResponseContentLength(2).getOutputStream());
            case "/outlast" -> {
                System.out.println("hanging");
                while (exchange.getConnection().isOpen()) {
                    LockSupport.parkNanos(10_000_000);
                }
            }
            case "/inject" ->
                inject((name, value) -> exchange.getResponseHeaders().put(new HttpString(name), value));
            case "/evict" -> SUBSCRIBER.join().close();
            case "/stop" -> exchange.getConnection().getWorker().shutdown();
            case "/drop" -> exchange.getConnection().close();
            default -> exchange.getResponseHeaders().put(new HttpString(TRAIL), "copied");
        }
    }

    @GetMapping("/jetty")
    String startJetty() throws Exception {
        Server server = new Server(new InetSocketAddress(HOST, 0));
        ServerConnector connector = (ServerConnector) server.getConnectors()[0];
        connector.setIdleTimeout(0);
        connector.addConnectionFactory(new JettyHttp2());
        server.setHandler(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws IOException {
                OutputStream body = Content.Sink.asOutputStream(response);
                String path = request.getHttpURI().getPath();
                switch (path) {
                    case "/short" -> {
                        response.getHeaders().put("content-length", 2);
                        writeOneByte(body);
                    }
                    case "/endless" -> {
                        response.getHeaders().put("content-length", ENDLESS);
                        writeUntilLeft(body);
                    }
                    case "/untold", "/untold-unguarded", "/untold-twice" -> {
                        response.getHeaders().put("content-length", ENDLESS);
                        writeOneByte(body);
                        JettyHttp2.awaitUntoldFailure(request);
                        if (path.equals("/untold-twice")) {
                            // So does the Java agent's failure listener, if it runs as the handler ends.
                            Span.current().recordException(new EofException());
                        }
                        if (path.equals("/untold-unguarded")) {
                            writeForEver(body);
                        }
                        writeUntilLeft(body);
                    }
                    case "/owe" -> {
                        response.getHeaders().put("content-length", 2);
                        writeOneByteAndWait(body);
                    }
                    case "/work-on" -> {
                        response.getHeaders().put("content-length", 1);
                        writeOneByte(body);
                        outlast();
                    }
                    case "/events" -> {
                        response.getHeaders().put("content-type", "text/event-stream");
                        writeUntilLeft(body);
                    }
                    case "/hang" -> {
                        request.addFailureListener(callback::failed);
                        System.out.println("hanging");
                        return true;
                    }
                    case "/stop" -> new Thread(() -> LifeCycle.stop(server)).start();
                    case "/inject" -> inject(response.getHeaders()::put);
                    case "/upload" -> Content.Source.asString(request);
                    default -> response.getHeaders().put(TRAIL, "copied");
                }
                callback.succeeded();
                return true;
            }
        });
        // Its threads would keep this request's context, under which the Java agent makes no server span.
        return Context.root()
                .wrap(() -> {
                    server.start();
                    return HOST + ":" + server.getURI().getPort();
                })
                .call();
    }

    @GetMapping("/grizzly")
    String startGrizzly() throws Exception {
        var server = new org.glassfish.grizzly.http.server.HttpServer();
        NetworkListener listener = new NetworkListener("cases", HOST, 0);
        server.addListener(listener);
        server.getServerConfiguration().addHttpHandler(new HttpHandler() {
            @Override
            public void service(
                    org.glassfish.grizzly.http.server.Request request,
                    org.glassfish.grizzly.http.server.Response response)
                    throws IOException {
                OutputStream body = response.getOutputStream();
                switch (request.getRequestURI()) {
                    case "/short" -> {
                        response.setContentLength(2);
                        writeOneByte(body);
                    }
                    case "/owe" -> {
                        response.setContentLength(2);
                        writeOneByteAndWait(body);
                    }
                    case "/endless" -> {
                        response.setContentLengthLong(ENDLESS);
                        writeUntilLeft(body);
                    }
                    case "/fail" -> {
                        request.getInputStream().readAllBytes();
                        response.setStatus(500);
                    }
                    case "/inject" -> inject(response::setHeader);
                    case "/refuse" -> response.setStatus(413);
                    case "/outlast" -> outlast();
                    case "/stop" -> new Thread(server::shutdownNow).start();
                    case "/ok" -> writeOneByte(body);
                    default -> {
                        response.setHeader(TRAIL, "copied");
                        response.setContentLength(1);
                        writeOneByte(body);
                    }
                }
            }
        });
        return Context.root()
                .wrap(() -> {
                    server.start();
                    return HOST + ":" + listener.getPort();
                })
                .call();
    }

    @GetMapping("/armeria")
    String startArmeria() {
        var server = com.linecorp.armeria.server.Server.builder()
                .http(new InetSocketAddress(HOST, 0))
                .requestTimeoutMillis(0)
                .serviceUnder("/", (context, request) -> serveInArmeria(request.path()))
                .build();
        server.start().join();
        return HOST + ":" + server.activeLocalPort();
    }

    private static HttpResponse serveInArmeria(String path) {
        HttpResponseWriter response = HttpResponse.streaming();
        if (path.equals("/stop")) {
            ServiceRequestContext.current().config().server().stop();
        }
        if (path.equals("/hang")) {
            System.out.println("hanging");
            return response;
        }
        ResponseHeadersBuilder headers = ResponseHeaders.builder(200).add(TRAIL, "copied");
        if (path.equals("/inject")) {
            inject(headers::add);
            return HttpResponse.of(headers.build());
        }
        response.write(
                (path.equals("/stream") ? headers : headers.contentLength(path.equals("/copy") ? 1 : 2)).build());
        response.write(HttpData.ofUtf8("."));
        if (!path.equals("/stream") && !path.equals("/owe")) {
            response.close();
        }
        return response;
    }

    static void inject(BiConsumer<String, String> setHeader) {
        GlobalOpenTelemetry.getPropagators()
                .getTextMapPropagator()
                .inject(Context.current(), setHeader, BiConsumer::accept);
    }

    /** A stopping server interrupts its threads once it has closed their connections. */
    static void outlast() {
        System.out.println("hanging");
        while (!Thread.interrupted()) {
            LockSupport.park();
        }
    }

    static void writeOneByteAndWait(OutputStream body) throws IOException {
        writeOneByte(body);
        new Semaphore(0).acquireUninterruptibly();
    }

    static void writeOneByte(OutputStream body) throws IOException {
        body.write('.');
        body.flush();
    }

    static void writeUntilLeft(OutputStream body) {
        try {
            writeForEver(body);
        } catch (IOException left) {
            System.out.println("left");
        }
    }

    static void writeForEver(OutputStream body) throws IOException {
        while (true) {
            body.write(new byte[10_000]);
        }
    }
}
