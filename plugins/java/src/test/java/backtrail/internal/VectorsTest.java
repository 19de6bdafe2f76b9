package backtrail.internal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class VectorsTest {
    private final JsonNode trails = read("trail-vectors.json");
    private final String own = trails.get("own").asText();
    private final String key = trails.get("key").asText();
    private final String caller = "00f067aa" + trails.get("echo").asText();

    private static JsonNode read(String name) {
        try {
            return new ObjectMapper().readTree(Path.of("../../docs", name).toFile());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** The check gets each vector, and its fields as text. A null is empty. */
    private static void each(JsonNode vectors, BiConsumer<JsonNode, Function<String, String>> check) {
        assertFalse(vectors.isEmpty());
        vectors.forEach(vector -> check.accept(vector, name -> vector.path(name).asText("")));
    }

    @Test
    void down() {
        each(trails.get("down"), (vector, text) -> {
            SpanContext parent = Headers.read(text.apply("traceparent"), text.apply("tracestate"), "");
            String ids = parent.getTraceId() + parent.getSpanId() + "0"
                    + (parent.getTraceFlags().asByte() | 1);
            assertEquals(
                    text.apply("trace_id") + text.apply("parent") + text.apply("flags"),
                    parent.isValid() ? ids : "",
                    text.apply("name"));
            TraceState state = parent.isValid() ? parent.getTraceState() : TraceState.getDefault();
            Down down = Down.parse(Objects.requireNonNullElse(state.get("bt"), ""));
            String next = down.next(text.apply("span"), vector.get("number").asInt(), own);
            assertEquals(text.apply("trail"), down.text(), text.apply("name"));
            assertEquals(text.apply("tracestate_out"), Headers.writeState(next, state), text.apply("name"));
        });
    }

    @Test
    void signed() {
        each(trails.get("signed"), (vector, text) -> {
            String right = Down.sign(key, text.apply("trace_id"));
            assertEquals(text.apply("signature"), right);
            assertEquals(
                    vector.get("signed").asBoolean(),
                    Down.parse(text.apply("trail")).hasSignature(right),
                    text.apply("name"));
        });
    }

    @Test
    void numbers() {
        each(trails.get("numbers"), (vector, text) -> {
            int count = vector.get("count").asInt();
            int number = Down.callNumber(count, vector.get("boot_ms").asLong());
            assertEquals(text.apply("number"), Integer.toUnsignedString(number), text.apply("name"));
        });
    }

    @Test
    void entries() {
        each(trails.get("entries"), (vector, text) -> {
            assertEquals(text.apply("trace_id"), Down.nameEntry(key, text.apply("random"), text.apply("crumb")));
            assertEquals(text.apply("random"), Down.nameEntry("", text.apply("random"), text.apply("crumb")));
        });
    }

    @Test
    void hops() {
        each(trails.get("hops"), (vector, text) -> {
            SpanContext parent = Headers.read(text.apply("traceparent"), text.apply("tracestate"), key);
            Down down = Down.parse(Headers.findTrail(text.apply("tracestate")));
            boolean isSigned = down.hasSignature(Down.sign(key, parent.getTraceId()));
            assertEquals(text.apply("trace_id"), parent.isValid() ? parent.getTraceId() : "", text.apply("name"));
            assertEquals(vector.get("signed").asBoolean(), isSigned, text.apply("name"));
            assertEquals(
                    text.apply("reply"),
                    isSigned ? down.reply(own, "", "") : down.strayReply("TRACE"),
                    text.apply("name"));
        });
    }

    @Test
    void back() {
        each(trails.get("back"), (vector, text) -> {
            List<String> served = new ArrayList<>();
            vector.get("replies")
                    .forEach(header ->
                            Back.parse(header.asText(), "trace", caller).addTo(served, own));
            Down down = Down.parse(Down.NONE.next(caller, 1, own));
            assertEquals(
                    text.apply("reply"),
                    down.reply(own, String.join("", served), text.apply("address")),
                    text.apply("name"));
        });
    }

    @Test
    void direct() {
        each(trails.get("direct"), (vector, text) -> {
            Back back = Back.parse(text.apply("reply"), "trace", caller);
            assertEquals(
                    vector.get("direct").asBoolean(), back.isDirect(text.apply("dialled"), own), text.apply("name"));
        });
    }

    @Test
    void failures() {
        Tracer tracer = SdkTracerProvider.builder()
                .addSpanProcessor(SimpleSpanProcessor.create(InMemorySpanExporter.create()))
                .setSampler(Sampler.alwaysOn())
                .build()
                .get("test");
        Span local = tracer.spanBuilder("parent").startSpan();
        Span remote = Span.wrap(Headers.read("00-" + "1".repeat(32) + "-" + caller + "-01", "", ""));
        each(read("failure-vectors.json").get("cases"), (vector, text) -> {
            Span parent = Map.of("", local, "remote", remote, "none", Span.getInvalid())
                    .get(text.apply("parent"));
            SpanKind kind =
                    SpanKind.valueOf(vector.path("kind").asText("server").toUpperCase(Locale.ROOT));
            Span span = tracer.spanBuilder("span")
                    .setParent(Context.root().with(parent))
                    .setSpanKind(kind)
                    .startSpan();
            span.setStatus(
                    StatusCode.valueOf(vector.path("status").asText("unset").toUpperCase(Locale.ROOT)));
            span.addEvent(vector.has("exception") ? "exception" : "other");
            vector.path("attributes").forEachEntry((name, value) -> span.setAllAttributes(attribute(name, value)));
            assertEquals(
                    vector.get("failed").asBoolean(),
                    Failure.hasFailed(((ReadableSpan) span).toSpanData()),
                    text.apply("name"));
        });
    }

    private static Attributes attribute(String name, JsonNode value) {
        return switch (value.getNodeType()) {
            case NUMBER -> Attributes.of(AttributeKey.longKey(name), value.asLong());
            case BOOLEAN -> Attributes.of(AttributeKey.booleanKey(name), value.asBoolean());
            default -> Attributes.of(AttributeKey.stringKey(name), value.asText());
        };
    }
}
