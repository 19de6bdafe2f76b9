package backtrail.internal;

import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.TraceStateBuilder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The W3C Trace Context headers, with a trail. */
final class Headers {
    /** The trail's key in tracestate. */
    static final String MEMBER = "bt";

    private static final int PARENT_LEN = 55;
    private static final int MAX_PARENT_LINES = 4;
    private static final int MAX_OTHER_MEMBERS = 31;
    private static final int MAX_STATE_LEN = 512;
    private static final int LONG_MEMBER = 128;

    private Headers() {}

    /** The value of the first bt member, whatever the other members are. */
    static String findTrail(String tracestate) {
        for (String member : tracestate.split(",")) {
            if (member.trim().startsWith(MEMBER + "=")) {
                return member.trim().substring(MEMBER.length() + 1);
            }
        }
        return "";
    }

    /**
     * Takes each header with its lines joined by commas. Unlike the stock propagator, it keeps the trace beside a
     * second traceparent, and the trail beside a malformed member.
     */
    static SpanContext read(String traceparent, String tracestate, String key) {
        String[] lines = traceparent.split(",", MAX_PARENT_LINES + 1);
        String trail = findTrail(tracestate);
        for (int i = 0; i < Math.min(lines.length, MAX_PARENT_LINES); i++) {
            String line = lines[i].trim();
            if (!isParent(line)) {
                continue;
            }
            String traceId = line.substring(3, 35);
            if (lines.length == 1 || Down.parse(trail).hasSignature(Down.sign(key, traceId))) {
                TraceFlags flags =
                        TraceFlags.fromByte((byte) (HexFormat.fromHexDigit(line.charAt(PARENT_LEN - 1)) & 3));
                return SpanContext.createFromRemoteParent(
                        traceId, line.substring(36, 52), flags, parseState(trail, tracestate));
            }
        }
        return SpanContext.getInvalid();
    }

    private static boolean isParent(String line) {
        if (line.length() < PARENT_LEN
                || line.startsWith("ff")
                || line.charAt(2) != '-'
                || line.charAt(35) != '-'
                || line.charAt(52) != '-') {
            return false;
        }
        boolean hasRightEnd = line.length() == PARENT_LEN || !line.startsWith("00") && line.charAt(PARENT_LEN) == '-';
        return hasRightEnd && Down.isHex(line, 0, 2) && Down.isHex(line, 3, 35) && Down.isHex(line, 53, PARENT_LEN);
    }

    private static TraceState parseState(String trail, String header) {
        Map<String, String> others = new LinkedHashMap<>();
        for (String member : header.split(",")) {
            String[] pair = member.trim().split("=", 2);
            // The SDK's builder leaves out a malformed member.
            if (pair.length == 2
                    && !pair[0].equals(MEMBER)
                    && !TraceState.builder().put(pair[0], pair[1]).build().isEmpty()) {
                others.putIfAbsent(pair[0], pair[1]);
            }
        }
        return state(trail, others);
    }

    /** A state with this bt member, and then as many other vendors' members as fit. */
    static TraceState state(String member, Map<String, String> inbound) {
        // The builder puts each member first.
        TraceStateBuilder builder = TraceState.builder();
        List<String> keys = otherKeys(inbound);
        for (int i = keys.size() - 1; i >= 0; i--) {
            builder.put(keys.get(i), inbound.get(keys.get(i)));
        }
        return builder.put(MEMBER, member).build();
    }

    /** A tracestate header with the trail, and as many other vendors' members as W3C allows. */
    static String writeState(String trail, TraceState inbound) {
        List<String> members = new ArrayList<>();
        if (!trail.isEmpty()) {
            members.add(MEMBER + "=" + trail);
        }
        for (String key : otherKeys(vendors(inbound))) {
            members.add(key + "=" + inbound.get(key));
        }
        String header = members.size() == 1 ? members.get(0) : String.join(",", members);
        while (header.length() > MAX_STATE_LEN) {
            int dropped = members.size() - 1;
            for (int i = 0; i < members.size(); i++) {
                dropped = members.get(i).length() > LONG_MEMBER ? i : dropped;
            }
            members.remove(dropped);
            header = String.join(",", members);
        }
        return header;
    }

    /** The state's members, or none if bt is the only one. */
    static Map<String, String> vendors(TraceState state) {
        return state.size() == (state.get(MEMBER) == null ? 0 : 1) ? Map.of() : state.asMap();
    }

    private static List<String> otherKeys(Map<String, String> members) {
        return members.isEmpty()
                ? List.of()
                : members.keySet().stream()
                        .filter(key -> !key.equals(MEMBER))
                        .limit(MAX_OTHER_MEMBERS)
                        .toList();
    }
}
