package backtrail.internal;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.ContextKey;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** W3C Trace Context with trails. Each {@link #inject} is a call, unless it is known to be none. */
public final class TrailPropagator implements TextMapPropagator {
    /**
     * The carrier by which hooks in the application's class loader ask for their functions. Under OpenTelemetry's Java
     * agent, they can reach the propagators but not the plug-in's classes. The carrier is an array with this word and
     * room for the functions by name.
     */
    public static final String ASKS_FOR_HOOKS = "backtrail hooks";

    private static final Map<String, Object> HOOKS = Map.ofEntries(
            Map.entry("respond", (BiFunction<Context, Boolean, String>) Replies::respond),
            Map.entry("restore", (Consumer<Context>) Replies::restore),
            Map.entry("takeBack", (BiFunction<Context, String, String>) Replies::takeBack),
            Map.entry("replied", (BiConsumer<Context, String>) Replies::repliedToClient),
            Map.entry("fail", (BiConsumer<Context, String>) Outcomes::fail),
            Map.entry("timedOut", (Consumer<Context>) Outcomes::timedOut),
            Map.entry("caught", (BiConsumer<Context, Throwable>) Outcomes::caught),
            Map.entry("noteIfLeft", (BiPredicate<Context, Throwable>) Outcomes::noteIfLeft),
            Map.entry("movesOn", (Consumer<Object>) PollLoops::movesOn),
            Map.entry("loopSignals", (Consumer<Object>) PollLoops::signal),
            Map.entry("askAtEnd", (BiConsumer<Context, IntSupplier>) Outcomes::askAtEnd),
            Map.entry("ended", (BiConsumer<Context, String>) Outcomes::ended),
            Map.entry("owes", (BiConsumer<Context, LongSupplier>) Outcomes::owes),
            Map.entry("hold", (Function<Context, Runnable>) Processor::hold),
            Map.entry("isOver", (Consumer<Context>) Outcomes::isOver),
            Map.entry("dropped", (Consumer<Context>) Outcomes::dropped),
            Map.entry("lacksSpans", (Consumer<Context>) Processor::lacksSpans));
    private static final TextMapPropagator STOCK = W3CTraceContextPropagator.getInstance();
    private static final ContextKey<Extracted> EXTRACTED = ContextKey.named("backtrail-extracted");

    /** A request's parent, which may be invalid, and its trail. */
    private record Extracted(SpanContext parent, String trail) {}

    @Override
    public Collection<String> fields() {
        return STOCK.fields();
    }

    @Override
    public <C> Context extract(Context context, C carrier, TextMapGetter<C> getter) {
        Processor processor = Processor.current();
        if (processor == null || context == null || getter == null) {
            return STOCK.extract(context, carrier, getter);
        }
        processor.trustPropagator();
        try {
            return read(processor, context, carrier, getter);
        } catch (LinkageError misfit) {
            processor.link().countLoss(misfit);
            return STOCK.extract(context, carrier, getter);
        }
    }

    private static <C> Context read(Processor processor, Context context, C carrier, TextMapGetter<C> getter) {
        String tracestate = allLines(getter.getAll(carrier, "tracestate"));
        SpanContext parent = Headers.read(
                allLines(getter.getAll(carrier, "traceparent")),
                tracestate,
                processor.link().state().key());
        if (parent.isValid() && processor.isShutDown()) {
            // The SDK will make no span for this request, whose caller would take this process for an outside API.
            processor.link().countLoss(null);
        }
        Context noted = tracestate.isEmpty()
                ? context
                : context.with(EXTRACTED, new Extracted(parent, Headers.findTrail(tracestate)));
        return parent.isValid() ? noted.with(Span.wrap(parent)) : noted;
    }

    private static String allLines(Iterator<String> lines) {
        StringJoiner all = new StringJoiner(",");
        lines.forEachRemaining(all::add);
        return all.toString();
    }

    /** A later propagator, such as b3, replaces the parent and loses its trail. */
    static String trailOf(SpanContext parent, Context context) {
        String own = parent.getTraceState().get(Headers.MEMBER);
        Extracted read = own == null ? context.get(EXTRACTED) : null;
        return read != null && Id.of(read.parent()).equals(Id.of(parent))
                ? read.trail()
                : Objects.requireNonNullElse(own, "");
    }

    /** The request's trail, even if it had no valid parent. */
    static String trailIn(Context context) {
        Extracted read = context.get(EXTRACTED);
        return read == null ? "" : read.trail();
    }

    /** The Java agent injects whenever anything asks a request of the JDK's client for its headers. */
    private static boolean mayBeRead(TextMapSetter<?> setter) {
        String type = setter.getClass().getName();
        return type.startsWith("io.opentelemetry.javaagent.") && type.contains("httpclient.internal.HttpHeadersSetter");
    }

    @Override
    public <C> void inject(Context context, C carrier, TextMapSetter<C> setter) {
        if (carrier instanceof Object[] asking && asking.length == 2 && ASKS_FOR_HOOKS.equals(asking[0])) {
            asking[1] = HOOKS;
        }
        Processor processor = Processor.current();
        SpanContext span = Span.fromContext(context).getSpanContext();
        String tracestate = processor == null || setter == null ? null : processor.call(span, mayBeRead(setter));
        if (tracestate == null) {
            STOCK.inject(context, carrier, setter);
            return;
        }
        setter.set(
                carrier,
                "traceparent",
                "00-" + span.getTraceId() + "-" + span.getSpanId() + "-"
                        + span.getTraceFlags().asHex());
        if (!tracestate.isEmpty()) {
            setter.set(carrier, "tracestate", tracestate);
        }
    }
}
