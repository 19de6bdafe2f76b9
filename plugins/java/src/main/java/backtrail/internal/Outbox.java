package backtrail.internal;

import io.opentelemetry.sdk.trace.IdGenerator;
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

    private final Runnable hurry;
    private final List<Map.Entry<Source, byte[]>> spans = new ArrayList<>();
    private int bytes;
    private int droppedFailures;

    /** {@code hurry} is told that a request has failed. */
    Outbox(Runnable hurry) {
        this.hurry = hurry;
    }

    @Override
    public int delayMs() {
        return 700;
    }

    @Override
    public void write(Line line) {
        boolean isFailure = line.isFailure();
        synchronized (this) {
            if (bytes + line.buffer().length <= MAX_UNSENT + (isFailure ? FAILURES_ROOM : 0)) {
                add(line);
            } else if (isFailure) {
                droppedFailures++;
            }
        }
        if (isFailure) {
            hurry.run();
        }
    }

    private void add(Line line) {
        byte[] span = line.buffer().copyFrom(Line.PREFIX_LEN);
        spans.add(Map.entry(line.source(), span));
        bytes += span.length;
    }

    /** Posts the lines, and keeps them if that fails. Only one thread may send. */
    void send(Source own, AgentClient agent) throws IOException {
        List<Map.Entry<Source, byte[]>> waiting = waiting(own);
        if (waiting.isEmpty()) {
            return;
        }
        Map<Source, List<byte[]>> bySource = new LinkedHashMap<>();
        waiting.forEach(span -> bySource.computeIfAbsent(span.getKey(), source -> new ArrayList<>())
                .add(span.getValue()));
        Proto request = new Proto();
        bySource.forEach((source, ofSource) -> request.bytes(1, source.resourceSpans(ofSource)));
        agent.request("POST /v1/traces", request.copyFrom(0));
        synchronized (this) {
            spans.subList(0, waiting.size()).clear();
            bytes -= waiting.stream().mapToInt(span -> span.getValue().length).sum();
        }
    }

    private synchronized List<Map.Entry<Source, byte[]>> waiting(Source own) {
        if (droppedFailures > 0) {
            // The agent knows a note that is sent again by its random trace ID.
            add(Line.note(own, IdGenerator.random().generateTraceId(), "", "dropped " + droppedFailures));
            droppedFailures = 0;
        }
        return List.copyOf(spans);
    }
}
