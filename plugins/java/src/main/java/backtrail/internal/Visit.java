package backtrail.internal;

import io.opentelemetry.sdk.trace.data.SpanData;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * One stay of a request in this process, from its first span's start to its last span's end.
 *
 * <p>Its beginning and each call are written before the application goes on. A reply waits for the next line.
 */
final class Visit {
    private static final int MOST_LOOSE_CALLS = 16;

    final Origin origin;
    final Id id;

    private final Source source;
    private final Outlet outlet;
    /** The lines for the next stamp. */
    private final StringBuilder pending = new StringBuilder(160);

    private final List<String> served = new ArrayList<>();
    /** Its last few calls that came from no client's or producer's span. */
    private final List<LooseCall> loose = new ArrayList<>();

    private int open = 1;
    private int calls;
    private int records;

    /** A span's part in its visit, as plugins/README.md gives it. */
    enum Role {
        ENTRY,
        CANCELLED,
        TOP,
        SPAN,
        NOTE;

        private final String word = name().toLowerCase(Locale.ROOT);
    }

    private record LooseCall(String trailHead, int number) {}

    Visit(Id id, Origin origin, Source source, Outlet outlet) {
        this.id = id;
        this.origin = origin;
        this.source = source;
        this.outlet = outlet;
    }

    /** Opens the visit for one span or call. */
    synchronized Visit begin(boolean isEntry, long startNs, String parent, String inbound, String operation) {
        pending.append(isEntry ? "begin entry " : "begin inner ")
                .append(Math.max(startNs, 0))
                .append('/')
                .append(BootClock.nowMs());
        pending.append(' ').append(parent).append(' ').append(inbound).append(' ');
        pending.append(operation.substring(0, Math.min(operation.length(), 255)).replace('\n', ' '))
                .append('\n');
        outlet.beginVisit(id, isEntry);
        writeNote();
        return this;
    }

    /** Keeps the visit open until a matching {@link #call} or {@link #endSpan}, unless it has ended. */
    synchronized boolean enter() {
        open += open > 0 ? 1 : 0;
        return open > 0;
    }

    /** Records a call at once, leaves the visit, and returns the call's number. */
    synchronized int call(String spanId, boolean isMessage, String dialled) {
        int number = addCall(spanId, isMessage, dialled);
        leave();
        writeNote();
        return number;
    }

    synchronized int addCall(String spanId, boolean isMessage, String dialled) {
        records++;
        int number = Down.callNumber(++calls, BootClock.nowMs());
        pending.append(isMessage ? "call message " : "call request ")
                .append(spanId)
                .append(' ')
                .append(Integer.toUnsignedLong(number));
        pending.append(' ').append(dialled).append(" \n");
        return number;
    }

    synchronized void addReply(int call, Back back, String dialled, String own) {
        records++;
        pending.append(back.isDirect(dialled, own) ? "reply direct " : "reply indirect ")
                .append(Integer.toUnsignedLong(call));
        pending.append(' ').append(back.text()).append('\n');
        back.addTo(served, own);
    }

    synchronized void noteLooseCall(String spanId, int number) {
        if (loose.size() == MOST_LOOSE_CALLS) {
            loose.remove(0);
        }
        loose.add(new LooseCall(Headers.MEMBER + "=1" + spanId + Integer.toHexString(number) + ".", number));
    }

    synchronized boolean hasLooseCalls() {
        return !loose.isEmpty();
    }

    /** Answers the call whose trail a hook has found in the response's own tracestate, since it has no receiver. */
    synchronized void takeBack(String tracestate) {
        for (LooseCall call : List.copyOf(loose)) {
            if (open > 0 && tracestate.contains(call.trailHead()) && loose.remove(call)) {
                addReply(call.number(), Back.NONE, "", "");
            }
        }
    }

    /** Leaves the visit short, which gives its trace a gap and puts no other trace in doubt. */
    synchronized void countMissingRecord() {
        records++;
    }

    void noteResponse() {
        outlet.answerVisit(id);
    }

    synchronized String served() {
        return String.join("", served);
    }

    /** Records a span, less these attributes, and leaves the visit. */
    synchronized void endSpan(Role role, Source from, SpanData span, Set<String> hidden) {
        records++;
        leave();
        Proto buffer = Otlp.span(new Proto(Outlet.Line.PREFIX_LEN, 768), span, takeStamp(role), hidden);
        outlet.write(
                new Outlet.Line(from, id.trace(), buffer, role == Role.ENTRY || role == Role.CANCELLED ? span : null));
    }

    /** The same for a span that was encoded earlier, with no stamp. */
    synchronized void endSpan(Role role, Source from, byte[] span) {
        records++;
        leave();
        outlet.write(new Outlet.Line(
                from, id.trace(), Otlp.stamp(new Proto(Outlet.Line.PREFIX_LEN, 768).raw(span), takeStamp(role)), null));
    }

    private void leave() {
        if (--open == 0) {
            pending.append("end ").append(records).append('\n');
            outlet.endVisit(id);
        }
    }

    private void writeNote() {
        outlet.write(Outlet.Line.note(source, id.trace(), "", takeStamp(Role.NOTE)));
    }

    private String takeStamp(Role role) {
        String stamp = "1 " + id.own() + " " + role.word + " " + outlet.delayMs() + "\n" + pending + ".";
        pending.setLength(0);
        return stamp;
    }
}
