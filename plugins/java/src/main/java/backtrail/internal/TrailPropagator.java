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
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** W3C Trace Context with trails. Each {@link #inject} is a call. */
public final class TrailPropagator implements TextMapPropagator {
    /**
     * The carrier by which hooks in the application's class loader ask for {@link Replies}. Under OpenTelemetry's Java
     * agent, they can reach the propagators but not the plug-in's classes. The carrier is an array with this word and
     * room for two functions.
     */
    public static final String ASKS_FOR_HOOKS = "backtrail hooks";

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

    @Override
    public <C> void inject(Context context, C carrier, TextMapSetter<C> setter) {
        if (carrier instanceof Object[] asking && asking.length == 3 && ASKS_FOR_HOOKS.equals(asking[0])) {
            asking[1] = (Function<Context, String>) Replies::respond;
            asking[2] = (BiConsumer<Context, String>) Replies::repliedToClient;
        }
        Processor processor = Processor.current();
        SpanContext span = Span.fromContext(context).getSpanContext();
        String tracestate = processor == null || setter == null ? "" : processor.call(span);
        if (tracestate.isEmpty()) {
            STOCK.inject(context, carrier, setter);
            return;
        }
        setter.set(
                carrier,
                "traceparent",
                "00-" + span.getTraceId() + "-" + span.getSpanId() + "-"
                        + span.getTraceFlags().asHex());
        setter.set(carrier, "tracestate", tracestate);
    }
}
