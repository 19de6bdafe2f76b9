package backtrail.internal;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A copy of the agent's rule for "failed", which docs/failure-vectors.json tests.
 *
 * <p>The agent judges every span that it gets. This copy decides which spans get the room that a full spool keeps for
 * failures, and which are posted at once by a process that has no spool.
 */
final class Failure {
    private static final List<String> RPC_KEYS = List.of(
            "rpc.grpc.status_code",
            "rpc.status_code",
            "rpc.response.status_code",
            "rpc.connect_rpc.error_code",
            "grpc.status_code");
    private static final List<String> RPC_NAMES =
            List.of(("ok cancelled unknown invalidargument deadlineexceeded notfound alreadyexists"
                            + " permissiondenied resourceexhausted failedprecondition aborted outofrange"
                            + " unimplemented internal unavailable dataloss unauthenticated")
                    .split(" "));
    private static final Set<Integer> SERVER_FAULTS = Set.of(2, 4, 12, 13, 14, 15);
    private static final List<String> SPRING_OUTCOMES =
            List.of("informational", "success", "redirection", "client_error", "server_error");
    private static final Pattern HTTP_CODE = Pattern.compile("[1-5]\\d\\d( .*)?");

    private Failure() {}

    static boolean hasFailed(SpanData span) {
        boolean hasException =
                span.getEvents().stream().anyMatch(event -> event.getName().equals("exception"));
        return hasFailed(
                words(span.getAttributes()), span.getStatus().getStatusCode(), hasException && isRequest(span));
    }

    static Map<String, String> words(Attributes attributes) {
        Map<String, String> words = new HashMap<>();
        attributes.forEach(
                (key, value) -> words.put(key.getKey(), value.toString().toLowerCase(Locale.ROOT)));
        return words;
    }

    /** The words are the span's attributes, as text in lower case. Only a request's exception counts. */
    static boolean hasFailed(Map<String, String> words, StatusCode status, boolean hasException) {
        int http = httpCode(words);
        List<Integer> rpc = rpcCodes(words);
        boolean blamesServer = http >= 500 || rpc.stream().anyMatch(SERVER_FAULTS::contains);
        if (status == StatusCode.ERROR || "error".equals(words.get("otel.status_code")) || blamesServer) {
            return true;
        }
        boolean blamesCaller = http >= 400 || rpc.stream().anyMatch(code -> code != 0);
        boolean hasErrorType = !List.of("", "none").contains(words.getOrDefault("error.type", ""));
        boolean isUnanswered = http == 0 && rpc.isEmpty();
        return status != StatusCode.OK
                && ("true".equals(words.get("error")) || hasErrorType && !blamesCaller || hasException && isUnanswered);
    }

    private static boolean isRequest(SpanData span) {
        SpanContext parent = span.getParentSpanContext();
        return span.getKind() == SpanKind.SERVER
                || span.getKind() == SpanKind.CONSUMER
                || !parent.isValid()
                || parent.isRemote();
    }

    private static int httpCode(Map<String, String> words) {
        return Stream.of("http.response.status_code", "http.status_code")
                .map(key -> words.getOrDefault(key, ""))
                .filter(HTTP_CODE.asMatchPredicate())
                .mapToInt(word -> Integer.parseInt(word, 0, 3, 10))
                .max()
                .orElse(100 * (SPRING_OUTCOMES.indexOf(words.getOrDefault("outcome", "")) + 1));
    }

    private static List<Integer> rpcCodes(Map<String, String> words) {
        List<Integer> found = new ArrayList<>();
        for (String key : RPC_KEYS) {
            String word = words.getOrDefault(key, "").replace("_", "").replace("canceled", "cancelled");
            for (int code = 0; !word.isEmpty() && code < RPC_NAMES.size(); code++) {
                if (word.equals(RPC_NAMES.get(code)) || word.equals(Integer.toString(code))) {
                    found.add(code);
                }
            }
        }
        return found;
    }
}
