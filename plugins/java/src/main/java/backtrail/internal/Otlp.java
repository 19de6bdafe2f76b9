package backtrail.internal;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.common.KeyValue;
import io.opentelemetry.api.common.Value;
import io.opentelemetry.api.common.ValueType;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.sdk.trace.data.EventData;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.data.StatusData;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Writes spans as OTLP protobuf. */
final class Otlp {
    /** The attribute that carries a visit's records. */
    static final AttributeKey<String> STAMP = AttributeKey.stringKey("backtrail.visit");

    /** The agent takes a span of 16 MiB. Past this, attributes, events and links are counted as dropped. */
    private static final int MAX_SPAN_LEN = 15 << 20;

    private static final int MAX_TEXT_LEN = 64 << 10;

    /** A value that is nested deeper is written as empty. The agent would refuse the whole request. */
    private static final int MAX_DEPTH = 30;

    private Otlp() {}

    /** A span that only carries a stamp. */
    static Proto note(Proto out, String traceId, String name, String stamp) {
        out.id(1, traceId).id(2, "0000000000000001");
        return stamp(name.isEmpty() ? out : out.text(5, name), stamp);
    }

    static Proto stamp(Proto out, String stamp) {
        return stamp.isEmpty() ? out : pair(out, 9, STAMP.getKey(), stamp, 0);
    }

    /**
     * The span with this stamp, if any, and without the attributes that only the plug-in has asked for.
     *
     * <p>A span that began before the agent was known has no stamp of its own, so the agent may also keep an exporter's
     * copy. Nothing is left out of such a span, since only equal copies count once.
     */
    static Proto span(Proto out, SpanData span, String stamp, Set<String> hidden) {
        SpanContext parent = span.getParentSpanContext();
        boolean isSoleCopy = span.getAttributes().get(STAMP) != null;
        context(out, span.getSpanContext(), isSoleCopy);
        if (parent.isValid()) {
            out.id(4, parent.getSpanId());
        }
        out.text(5, cut(span.getName())).number(6, span.getKind().ordinal() + 1);
        stamp(out.fixed64(7, span.getStartEpochNanos()).fixed64(8, span.getEndEpochNanos()), stamp);
        attributes(out, 9, span.getAttributes(), span.getTotalAttributeCount(), isSoleCopy ? hidden : Set.of());
        list(out, 11, span.getEvents(), span.getTotalRecordedEvents(), Otlp::event);
        list(out, 13, span.getLinks(), span.getTotalRecordedLinks(), (into, link) -> link(into, link, isSoleCopy));
        StatusData status = span.getStatus();
        if (status.getStatusCode() != StatusCode.UNSET) {
            int start = out.open(15);
            out.text(2, cut(status.getDescription()))
                    .number(3, status.getStatusCode() == StatusCode.OK ? 1 : 2)
                    .close(start);
        }
        return out.fixed32(16, flags(span.getSpanContext(), parent.isRemote()));
    }

    private static void context(Proto out, SpanContext of, boolean hidesOrigin) {
        out.id(1, of.getTraceId()).id(2, of.getSpanId());
        List<String> members = new ArrayList<>();
        // A local span's bt member is its origin, and no trail.
        of.getTraceState().forEach((key, value) -> {
            if (!hidesOrigin || of.isRemote() || !key.equals(Headers.MEMBER)) {
                members.add(key + "=" + value);
            }
        });
        if (!members.isEmpty()) {
            out.text(3, String.join(",", members));
        }
    }

    private static void event(Proto out, EventData event) {
        attributes(
                out.fixed64(1, event.getEpochNanos()).text(2, event.getName()),
                3,
                event.getAttributes(),
                event.getTotalAttributeCount());
    }

    private static void link(Proto out, LinkData link, boolean hidesOrigin) {
        context(out, link.getSpanContext(), hidesOrigin);
        attributes(out, 4, link.getAttributes(), link.getTotalAttributeCount());
        out.fixed32(6, flags(link.getSpanContext(), link.getSpanContext().isRemote()));
    }

    private static int flags(SpanContext of, boolean isRemote) {
        return of.getTraceFlags().asByte() & 0xff | (isRemote ? 0x300 : 0x100);
    }

    /** Writes the items that fit, and in the next field the number of all others. */
    private static <T> void list(Proto out, int field, List<T> items, int total, BiConsumer<Proto, T> write) {
        int dropped = Math.max(total - items.size(), 0);
        for (T item : items) {
            int before = out.length;
            int start = out.open(field);
            write.accept(out, item);
            dropped += dropIfTooLong(out.close(start), before);
        }
        countDropped(out, field + 1, dropped);
    }

    static void attributes(Proto out, int field, Attributes attributes, int total) {
        attributes(out, field, attributes, total, Set.of());
    }

    private static void attributes(Proto out, int field, Attributes attributes, int total, Set<String> hidden) {
        int[] dropped = {Math.max(total - attributes.size(), 0)};
        attributes.forEach((key, value) -> {
            if (!hidden.contains(key.getKey())) {
                int before = out.length;
                dropped[0] += dropIfTooLong(pair(out, field, key.getKey(), value, 0), before);
            }
        });
        countDropped(out, field + 1, dropped[0]);
    }

    private static int dropIfTooLong(Proto out, int before) {
        if (out.length <= MAX_SPAN_LEN) {
            return 0;
        }
        out.length = before;
        return 1;
    }

    private static void countDropped(Proto out, int field, int dropped) {
        if (dropped > 0) {
            out.number(field, dropped);
        }
    }

    private static Proto pair(Proto out, int field, String key, Object value, int depth) {
        int start = out.open(field);
        return value(out.text(1, key), 2, value, depth).close(start);
    }

    private static Proto value(Proto out, int field, Object given, int depth) {
        int start = out.open(field);
        Object value = given instanceof Value<?> wrapped ? wrapped.getValue() : given;
        if (depth >= MAX_DEPTH) {
            return out.close(start);
        }
        if (value instanceof String text) {
            out.text(1, text);
        } else if (value instanceof Long number) {
            out.number(3, number);
        } else if (value instanceof Boolean truth) {
            out.number(2, truth ? 1 : 0);
        } else if (value instanceof Double number) {
            out.fixed64(4, Double.doubleToRawLongBits(number));
        } else if (value instanceof List<?> items) {
            items(
                    out,
                    given instanceof Value<?> wrapped && wrapped.getType() == ValueType.KEY_VALUE_LIST ? 6 : 5,
                    items,
                    depth + 1);
        } else if (value instanceof ByteBuffer buffer) {
            out.bytes(
                    7,
                    ByteBuffer.allocate(buffer.remaining())
                            .put(buffer.duplicate())
                            .array());
        }
        return out.close(start);
    }

    private static void items(Proto out, int field, List<?> items, int depth) {
        int start = out.open(field);
        for (Object item : items) {
            if (item instanceof KeyValue entry) {
                pair(out, 1, entry.getKey(), entry.getValue(), depth);
            } else {
                value(out, 1, item, depth);
            }
        }
        out.close(start);
    }

    private static String cut(String text) {
        return text.substring(0, Math.min(text.length(), MAX_TEXT_LEN));
    }
}
