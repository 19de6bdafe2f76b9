package cases;

import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the Java services do with a request's path. plugins/cases/README.md specifies it. */
final class Plans {
    static final Answer OK = new Answer(200, "");
    static final Answer FAILED = new Answer(500, "");
    static final Answer UNREACHABLE = new Answer(502, "");

    final Semaphore released = new Semaphore(0);
    final Rpc rpc;

    private final OpenTelemetry telemetry;
    private final Tracer tracer;
    private final TextMapPropagator propagator;
    private final ExecutorService pool;
    private final Function<String, Answer> client;

    record Answer(int status, String body) {}

    /** The pool must carry the current context to its tasks. */
    Plans(OpenTelemetry telemetry, ExecutorService pool, Function<String, Answer> client, Rpc rpc) {
        this.telemetry = telemetry;
        this.tracer = telemetry.getTracer("cases");
        this.propagator = telemetry.getPropagators().getTextMapPropagator();
        this.pool = pool;
        this.client = client;
        this.rpc = rpc;
    }

    static String[] split(String plan) {
        return (plan.contains("/") ? plan : plan + "/").split("/", 2);
    }

    Answer run(String plan) {
        String step = split(plan)[0];
        String rest = split(plan)[1];
        return switch (step) {
            case "panic" -> throw new IllegalStateException("out of parcels");
            case "missing" -> new Answer(404, "");
            case "silent" -> new Answer(204, "");
            case "unfinished" -> new Answer(206, "");
            case "call" -> client.apply(rest);
            case "retry" -> {
                client.apply(rest);
                yield client.apply(rest);
            }
            case "grpc" -> rpc.call(split(rest)[0], split(rest)[1]);
            case "publish" -> publish();
            case "end" -> {
                Span.current().end();
                yield run(rest);
            }
            case "shutdown" -> {
                ((OpenTelemetrySdk) telemetry).close();
                yield run(rest);
            }
            case "wait" -> {
                sleep(Integer.parseInt(split(rest)[0]));
                yield run(split(rest)[1]);
            }
            case "price" -> {
                price(rest);
                yield run(rest);
            }
            case "compute" -> {
                compute(Integer.parseInt(split(rest)[0]));
                yield run(split(rest)[1]);
            }
            default -> {
                start(step, rest);
                yield List.of("fail", "outlive", "late").contains(step) ? FAILED : OK;
            }
        };
    }

    private void start(String step, String rest) {
        switch (step) {
            case "hang" -> {
                System.out.println("hanging");
                released.acquireUninterruptibly();
            }
            case "release" -> released.release();
            case "outlive" -> {
                Span span = tracer.spanBuilder("work").startSpan();
                pool.execute(() -> work(() -> span, rest));
            }
            case "late" ->
                pool.execute(() -> work(() -> tracer.spanBuilder("work").startSpan(), rest));
            case "consume" -> pool.execute(() -> consume(rest));
            case "die" -> {
                consume(rest);
                Runtime.getRuntime().halt(1);
            }
            case "flush" ->
                ((OpenTelemetrySdk) telemetry)
                        .getSdkTracerProvider()
                        .forceFlush()
                        .join(1, TimeUnit.MINUTES);
            default -> {}
        }
    }

    private void work(Supplier<Span> start, String target) {
        released.acquireUninterruptibly();
        Span span = start.get();
        Context.current().with(span).wrapFunction(client).apply(target);
        span.end();
    }

    private Answer publish() {
        Span span = tracer.spanBuilder("publish").setSpanKind(SpanKind.PRODUCER).startSpan();
        Map<String, String> message = new HashMap<>();
        propagator.inject(Context.current().with(span), message, Map::put);
        span.end();
        return new Answer(200, message.get("traceparent") + "/" + message.get("tracestate"));
    }

    private void consume(String message) {
        Context sender = extract(Map.of("traceparent", split(message)[0], "tracestate", split(message)[1])::get);
        tracer.spanBuilder("consume")
                .setParent(sender)
                .setSpanKind(SpanKind.CONSUMER)
                .startSpan()
                .setStatus(StatusCode.ERROR)
                .end();
    }

    Context extract(Function<String, String> headers) {
        return propagator.extract(Context.root(), headers, new Getter());
    }

    /** Makes a span like that of a query to a database. */
    private void price(String parcel) {
        tracer.spanBuilder("price the parcel")
                .setAttribute("parcel.id", parcel)
                .setAttribute("parcel.service", "express")
                .setAttribute("parcel.grams", parcel.length())
                .setAttribute("db.system.name", "postgresql")
                .setAttribute("db.query.text", "SELECT cents FROM tariffs WHERE zone = $1 AND grams >= $2")
                .setAttribute("customer.tier", "gold")
                .setAttribute("zone", 4)
                .setAttribute("currency", "EUR")
                .startSpan()
                .setAttribute("cents", 1250)
                .setAttribute("rows", 1)
                .end();
    }

    private static void sleep(int milliseconds) {
        try {
            Thread.sleep(milliseconds);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    /** Spins. A pause between two looks at the clock is another's time, and does not count. */
    private static void compute(int microseconds) {
        for (long leftNs = microseconds * 1000L, last = System.nanoTime(); leftNs > 0; ) {
            long step = System.nanoTime() - last;
            last += step;
            leftNs -= step < 10_000 ? step : 0;
        }
    }

    private static final class Getter implements TextMapGetter<Function<String, String>> {
        @Override
        public Iterable<String> keys(Function<String, String> headers) {
            return List.of();
        }

        @Override
        public String get(Function<String, String> headers, String key) {
            return headers.apply(key);
        }
    }
}
