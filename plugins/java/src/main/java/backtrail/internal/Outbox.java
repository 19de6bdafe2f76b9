package backtrail.internal;

import io.opentelemetry.sdk.trace.IdGenerator;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The outlet of a process that cannot reach the agent's folder. Its lines wait to be posted. A line that finds it full
 * leaves its visit short.
 */
final class Outbox implements Outlet {
    private static final int MAX_UNSENT = 16 << 20;
    /** This much fits in a new socket's buffer, even if the agent is paused. */
    private static final int BESIDE_FAILURE = 48 << 10;

    private static final int AFTER_FAILURE = 1 << 20;

    /** A proxy may close the connection of a larger request before its refusal can be read. */
    private static final int MOST_IN_A_POST = 512 << 10;

    private final Express express;
    private final Runnable hurry;
    private final List<Unsent> spans = new ArrayList<>();
    /** Whether each open visit is an entry with no response yet. */
    private final Map<Id, Boolean> open = new LinkedHashMap<>();

    private int bytes;
    private int droppedFailures;
    private boolean hasDropped;
    /** Gets every line, unless it is null. */
    private Outlet heir;
    /** Whether the lines are kept here too, since no agent may ever read the heir. */
    private boolean keepsCopies;

    /** The failure is null unless the span is a failed request's. */
    private record Unsent(Source source, String traceId, byte[] span, SpanData failure) {}

    /** {@code hurry} is told that a request has failed. */
    Outbox(Express express, Runnable hurry) {
        this.express = express;
        this.hurry = hurry;
    }

    @Override
    public int delayMs() {
        return 700;
    }

    @Override
    public synchronized void beginVisit(Id visit, boolean isEntry) {
        open.put(visit, isEntry);
        if (heir != null) {
            heir.beginVisit(visit, isEntry);
        }
    }

    @Override
    public synchronized void answerVisit(Id visit) {
        open.replace(visit, false);
        if (heir != null) {
            heir.answerVisit(visit);
        }
    }

    @Override
    public synchronized void endVisit(Id visit) {
        open.remove(visit);
        if (heir != null) {
            heir.endVisit(visit);
        }
    }

    @Override
    public void write(Line line) {
        boolean isFailure = line.isFailure();
        Unsent own;
        synchronized (this) {
            if (heir != null) {
                heir.write(line);
                if (!keepsCopies) {
                    return;
                }
            }
            if (bytes + line.buffer().length > MAX_UNSENT + (isFailure ? FAILURES_ROOM : 0)) {
                hasDropped = true;
                droppedFailures += isFailure ? 1 : 0;
                return;
            }
            own = add(line);
        }
        if (isFailure) {
            if (express.tidy()) {
                sendAtOnce(own);
            }
            hurry.run();
        }
    }

    /**
     * Gives a spool the visits that began before it, since posting them would mark the host as having an exporter. Call
     * it only if nothing has been posted. An outbox that has dropped a line needs that mark, and is posted.
     *
     * @param isAgents whether the spool is known to be in the agent's folder
     */
    synchronized void handOver(Outlet spool, boolean isAgents) {
        if (heir != spool) {
            heir = hasDropped ? null : spool;
            if (heir == null) {
                return;
            }
            open.forEach(heir::beginVisit);
            spans.forEach(line -> heir.write(
                    new Line(line.source, line.traceId, new Proto(Line.PREFIX_LEN, 256).raw(line.span), line.failure)));
        }
        keepsCopies = !isAgents;
        if (isAgents) {
            spans.clear();
            bytes = 0;
            droppedFailures = 0;
            hasDropped = false;
        }
    }

    /** For a process that has lost its spool. */
    synchronized void takeBack() {
        heir = null;
    }

    /** A failure takes its trace's earlier lines with it. Those that might not fit follow separately. */
    private void sendAtOnce(Unsent failure) {
        List<Unsent> beside = new ArrayList<>();
        List<Unsent> after = new ArrayList<>();
        int total = failure.span().length;
        for (Unsent line : othersOfTrace(failure)) {
            total += line.span().length;
            if (total <= BESIDE_FAILURE + AFTER_FAILURE) {
                (total <= BESIDE_FAILURE ? beside : after).add(line);
            }
        }
        beside.add(failure);
        express.post(requestOf(beside));
        if (!after.isEmpty()) {
            express.post(requestOf(after));
        }
    }

    private synchronized List<Unsent> othersOfTrace(Unsent own) {
        return spans.stream()
                .filter(line -> line != own && line.traceId().equals(own.traceId()))
                .toList();
    }

    private Unsent add(Line line) {
        Unsent added = new Unsent(
                line.source(),
                line.traceId(),
                line.buffer().copyFrom(Line.PREFIX_LEN),
                line.isFailure() ? line.entry() : null);
        spans.add(added);
        bytes += added.span().length;
        return added;
    }

    private static byte[] requestOf(List<Unsent> lines) {
        Map<Source, List<byte[]>> bySource = new LinkedHashMap<>();
        lines.forEach(line -> bySource.computeIfAbsent(line.source(), source -> new ArrayList<>())
                .add(line.span()));
        Proto request = new Proto();
        bySource.forEach((source, ofSource) -> request.bytes(1, source.resourceSpans(ofSource)));
        return request.copyFrom(0);
    }

    /** Posts the lines, and keeps them if that fails. Only one thread may send. */
    void send(Source own, AgentClient agent) throws IOException {
        List<Unsent> waiting = waiting(own);
        if (!waiting.isEmpty()) {
            sendOldest(waiting, agent);
        }
    }

    /** Halves a request that is large or refused. A line that is refused alone is dropped, or it would hold up all. */
    private void sendOldest(List<Unsent> lines, AgentClient agent) throws IOException {
        int size = lines.stream().mapToInt(line -> line.span().length).sum();
        boolean isTaken = (size <= MOST_IN_A_POST || lines.size() == 1) && post(lines, agent);
        if (!isTaken && lines.size() > 1) {
            sendOldest(lines.subList(0, lines.size() / 2), agent);
            sendOldest(lines.subList(lines.size() / 2, lines.size()), agent);
            return;
        }
        synchronized (this) {
            droppedFailures += !isTaken && lines.get(0).failure() != null ? 1 : 0;
            spans.subList(0, lines.size()).clear();
            bytes -= size;
        }
    }

    private static boolean post(List<Unsent> lines, AgentClient agent) throws IOException {
        try {
            agent.request(AgentClient.EXPORT, requestOf(lines));
            return true;
        } catch (AgentClient.Refused refused) {
            return false;
        }
    }

    private synchronized List<Unsent> waiting(Source own) {
        if (droppedFailures > 0) {
            // The agent knows a note that is sent again by its random trace ID.
            add(Line.note(own, IdGenerator.random().generateTraceId(), "", "dropped " + droppedFailures));
            droppedFailures = 0;
        }
        return List.copyOf(spans);
    }
}
