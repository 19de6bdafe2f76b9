package backtrail.internal;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.trace.ReadableSpan;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Responses' trails, out and in, for the hooks. They do nothing until the plug-in is installed, and never throw. */
public final class Replies {
    /** The header that carries a response's trail. */
    public static final String HEADER = "backtrail-trail";

    /**
     * The response headers that HTTP clients' instrumentations should put on their spans: the trail, the two that show
     * a proxy, and two that nearly every response has. Without one of those, a missing trail could mean that the
     * capture does not work.
     */
    public static final List<String> CAPTURED_HEADERS =
            List.of(HEADER, "via", "x-envoy-upstream-service-time", "date", "content-length");

    /** What comes before a captured header's name in its attribute's key. */
    public static final String CAPTURED_PREFIX = "http.response.header.";

    private Replies() {}

    /** The trail, or nothing, for a response whose header is fixed now, and may be sent now. */
    public static String respond(Context context, boolean isSent) {
        return prepare(context, () -> isSent);
    }

    /** The same for a response that may begin later. Only a caller inside the fleet is told of hosts. */
    public static String prepare(Context context, Response response) {
        Place request = Processor.requestIn(context);
        if (request == null) {
            return "";
        }
        request.response = response;
        return trailOf(request, context);
    }

    /** Gives the response its own trail again as its header leaves, since the handler may have copied another's. */
    static void restore(Context context) {
        Place request = Processor.requestIn(context);
        if (request != null && request.response != null) {
            request.response.replaceTrail(trailOf(request, context));
        }
    }

    /** Whether the request has made an inject that may have been into its own response. */
    public static boolean mayHaveInjected(Context context) {
        Place request = Processor.requestIn(context);
        return request != null && request.visit.hasLooseCalls();
    }

    /** Returns a response's tracestate without any trail, with which a client could pass for a service of the fleet. */
    public static String takeBack(Context context, String tracestate) {
        Place request = Processor.requestIn(context);
        if (request != null) {
            request.visit.takeBack(tracestate);
        }
        return Stream.of(tracestate.split(","))
                .filter(member -> !member.trim().startsWith(Headers.MEMBER + "="))
                .collect(Collectors.joining(","));
    }

    private static String trailOf(Place request, Context context) {
        Visit visit = request.visit;
        if (!visit.origin.isSigned()) {
            return Down.parse(TrailPropagator.trailIn(context)).strayReply(visit.id.trace());
        }
        return Down.parse(visit.origin.inbound())
                .reply(Processor.current().link().state().crumb(), visit.served(), "");
    }

    /** Records the answer to the last call of the context's span. The header may be null. */
    public static void replied(Context context, String header, boolean isProxied) {
        Processor processor = Processor.current();
        Place caller = processor == null
                ? null
                : processor.placeOf(Span.fromContext(context).getSpanContext());
        if (caller != null) {
            caller.replied(
                    Objects.requireNonNullElse(header, ""),
                    isProxied,
                    processor.link().state().crumb());
        }
    }

    /**
     * The same for a hook that may find some other span current, if a call has none of its own. gRPC may retry beneath
     * that hook, like a proxy.
     */
    public static void repliedToClient(Context context, String header) {
        if (Span.fromContext(context) instanceof ReadableSpan span && span.getKind() == SpanKind.CLIENT) {
            replied(context, header, true);
        }
    }
}
