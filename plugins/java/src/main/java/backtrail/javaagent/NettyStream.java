package backtrail.javaagent;

import backtrail.internal.Replies;
import io.netty.handler.codec.DefaultHeaders;
import io.netty.handler.codec.Headers;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import java.util.Objects;
import java.util.Set;

/** The span of an HTTP/2 request, made from its frames. Its handler does not run under it, so its trace has a gap. */
final class NettyStream {
    private static final Set<String> METHODS =
            Set.of("GET", "POST", "PUT", "DELETE", "HEAD", "PATCH", "OPTIONS", "CONNECT", "TRACE", "QUERY");

    private final Context request;
    private final String method;
    private int status;
    private volatile long owed;

    NettyStream(Context request, String method) {
        this.request = request;
        this.method = method;
        Hooks.LACKS_SPANS.accept(request);
        Hooks.ASK_AT_END.accept(request, () -> status);
        Hooks.OWES.accept(request, () -> owed);
    }

    static NettyStream start(Headers<CharSequence, CharSequence, ?> headers) {
        Getter getter = new Getter();
        String method = getter.get(headers, ":method");
        Context parent =
                GlobalOpenTelemetry.getPropagators().getTextMapPropagator().extract(Context.root(), headers, getter);
        Span span = GlobalOpenTelemetry.getTracer("backtrail")
                .spanBuilder(METHODS.contains(method) ? method : "HTTP")
                .setParent(parent)
                .setSpanKind(SpanKind.SERVER)
                .setAttribute("http.request.method", METHODS.contains(method) ? method : "_OTHER")
                .setAttribute("network.protocol.version", "2")
                .setAttribute("url.path", headers.get(":path", "").toString().split("\\?", 2)[0])
                .setAttribute("user_agent.original", getter.get(headers, "user-agent"))
                .startSpan();
        return new NettyStream(parent.with(span), method);
    }

    /** Ignores trailers and interim responses. */
    void respond(Headers<CharSequence, CharSequence, ?> headers) {
        if (headers.getInt(":status", 0) < 200) {
            return;
        }
        status = headers.getInt(":status");
        Span.fromContext(request)
                .setAttribute("http.response.status_code", status)
                .setStatus(status >= 500 ? StatusCode.ERROR : StatusCode.UNSET);
        if (Bodies.isOwed(method, status) && Bodies.SENDFILE_HEADERS.stream().noneMatch(headers::contains)) {
            owed = headers.getLong("content-length", 0);
        }
        String trail = Hooks.RESPOND.apply(request, true);
        // Other kinds cannot be changed.
        if (headers instanceof DefaultHeaders) {
            headers.remove(Replies.HEADER);
            if (!trail.isEmpty()) {
                headers.add(Replies.HEADER, trail);
            }
        }
    }

    void write(int length, boolean isLast) {
        owed -= length;
        if (isLast) {
            if (owed > 0) {
                Hooks.FAIL.accept(request, Bodies.SHORT);
            }
            Span.fromContext(request).end();
        }
    }

    void cut(String ending) {
        Hooks.ENDED.accept(request, ending);
        Span.fromContext(request).end();
    }

    private static final class Getter implements TextMapGetter<Headers<CharSequence, CharSequence, ?>> {
        @Override
        @SuppressWarnings("deprecation")
        public Iterable<String> keys(Headers<CharSequence, CharSequence, ?> headers) {
            return headers.names().stream().map(Objects::toString).toList();
        }

        @Override
        public String get(Headers<CharSequence, CharSequence, ?> headers, String key) {
            return headers.contains(key) ? String.join(",", headers.getAll(key)) : null;
        }
    }
}
