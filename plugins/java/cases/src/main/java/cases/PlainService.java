package cases;

import static java.nio.charset.StandardCharsets.UTF_8;

import backtrail.Backtrail;
import backtrail.grpc.BacktrailGrpc;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.ContextPropagators;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.instrumentation.grpc.v1_6.GrpcTelemetry;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.SdkTracerProviderBuilder;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;

/** A service that builds its own SDK, and makes its own HTTP spans. */
public final class PlainService {
    private final OpenTelemetry telemetry = telemetry(System.getenv().getOrDefault("TRACING", ""));
    private final Tracer tracer = telemetry.getTracer("cases");
    private final GrpcTelemetry grpc = GrpcTelemetry.create(telemetry);
    private final Rpc rpc = new Rpc(
            List.of(BacktrailGrpc.server(), grpc.createServerInterceptor()),
            List.of(BacktrailGrpc.serverTracer(telemetry)),
            List.of(BacktrailGrpc.client(), grpc.createClientInterceptor()));
    private final Plans plans =
            new Plans(telemetry, Context.taskWrapping(Executors.newCachedThreadPool()), this::call, rpc);

    private PlainService() {}

    /** Serves until it is killed. */
    public static void main(String[] arguments) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("http.maxConnections", "64");
        PlainService service = new PlainService();
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", service::serve);
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
        service.rpc.listen(service.plans, server.getAddress().getPort());
    }

    private static OpenTelemetry telemetry(String tracing) {
        Resource resource = Resource.getDefault().toBuilder()
                .put("service.name", System.getenv("OTEL_SERVICE_NAME"))
                .build();
        SdkTracerProviderBuilder provider = SdkTracerProvider.builder().setResource(resource);
        if (List.of("stock", "exporter").contains(tracing)) {
            var exporter = OtlpHttpSpanExporter.builder()
                    .setEndpoint(System.getenv("OTEL_EXPORTER_OTLP_ENDPOINT") + "/v1/traces");
            long delayMs = Long.parseLong(System.getenv().getOrDefault("OTEL_BSP_SCHEDULE_DELAY", "5000"));
            provider.addSpanProcessor(BatchSpanProcessor.builder(exporter.build())
                    .setScheduleDelay(Duration.ofMillis(delayMs))
                    .build());
        }
        return switch (tracing) {
            case "none" -> OpenTelemetry.noop();
            case "stock" -> sdk(provider.build(), W3CTraceContextPropagator.getInstance());
            default -> sdk(Backtrail.build(provider), Backtrail.propagator());
        };
    }

    private static OpenTelemetry sdk(SdkTracerProvider provider, TextMapPropagator propagator) {
        return OpenTelemetrySdk.builder()
                .setTracerProvider(provider)
                .setPropagators(ContextPropagators.create(propagator))
                .build();
    }

    private void serve(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        Context caller = plans.extract(exchange.getRequestHeaders()::getFirst);
        Span span = tracer.spanBuilder("GET")
                .setParent(caller)
                .setSpanKind(SpanKind.SERVER)
                .setAttribute("http.request.method", "GET")
                .setAttribute("url.scheme", "http")
                .setAttribute("url.path", path)
                .startSpan();
        try {
            Plans.Answer answer = caller.with(span).wrapFunction(plans::run).apply(path.substring(1));
            span.setAttribute("http.response.status_code", answer.status());
            Backtrail.replyTrail(caller.with(span))
                    .ifPresent(trail -> exchange.getResponseHeaders().set(Backtrail.REPLY_HEADER, trail));
            respond(exchange, answer, path.equals("/stream"));
        } catch (RuntimeException thrown) {
            span.recordException(thrown);
            throw thrown;
        } finally {
            exchange.close();
            span.end();
        }
    }

    private void respond(HttpExchange exchange, Plans.Answer answer, boolean isStream) throws IOException {
        byte[] body = answer.body().getBytes(UTF_8);
        // To this server a length of 0 means chunks, and -1 no body.
        exchange.sendResponseHeaders(answer.status(), body.length > 0 || isStream ? body.length : -1);
        if (isStream) {
            exchange.getResponseBody().flush();
            plans.released.acquireUninterruptibly();
        } else if (body.length > 0) {
            exchange.getResponseBody().write(body);
        }
    }

    private Plans.Answer call(String target) {
        URI url = URI.create("http://" + target);
        Span span = tracer.spanBuilder("GET")
                .setSpanKind(SpanKind.CLIENT)
                .setAttribute("http.request.method", "GET")
                .setAttribute("url.full", url.toString())
                .setAttribute("server.address", url.getHost())
                .setAttribute("server.port", url.getPort())
                .startSpan();
        Context context = Context.current().with(span);
        try {
            HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
            telemetry
                    .getPropagators()
                    .getTextMapPropagator()
                    .inject(context, connection, HttpURLConnection::setRequestProperty);
            int status = connection.getResponseCode();
            boolean isProxied = connection.getHeaderField("via") != null
                    || connection.getHeaderField("x-envoy-upstream-service-time") != null;
            Backtrail.replied(context, connection.getHeaderField(Backtrail.REPLY_HEADER), isProxied);
            span.setAttribute("http.response.status_code", status)
                    .setStatus(status < 400 ? StatusCode.UNSET : StatusCode.ERROR);
            try (var body = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
                return new Plans.Answer(status, body == null ? "" : new String(body.readAllBytes(), UTF_8));
            }
        } catch (IOException failed) {
            span.recordException(failed).setStatus(StatusCode.ERROR);
            return Plans.UNREACHABLE;
        } finally {
            span.end();
        }
    }
}
