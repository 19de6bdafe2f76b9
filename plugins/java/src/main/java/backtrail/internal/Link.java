package backtrail.internal;

import io.opentelemetry.sdk.common.CompletableResultCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The way to the agent: a spool if this process can reach the agent's folder, and otherwise OTLP. */
final class Link {
    static final int INTERVAL_MS = 200;

    private static final Logger LOG = Logger.getLogger("backtrail");
    private static final Pattern CRUMB = Pattern.compile("[\\w-]{12}");
    private static final Pattern KEY = Pattern.compile("[0-9a-f]{32}");
    private static final long INTRODUCTION_LIFE_NS = 1_000_000_000;

    /** A request to the agent times out far sooner. The rest is for a JVM that starts with little CPU. */
    private static final int START_SECONDS = 10;

    private final AgentClient agent;
    private final Path folder;
    private final Source source;
    private final ScheduledExecutorService thread = newThread("backtrail-link");
    private final AtomicBoolean isHurried = new AtomicBoolean();
    private final Express express;
    private final Outbox outbox;
    private final AtomicReference<String> unfit = new AtomicReference<>();
    private volatile State state;

    // Only the link's thread uses these. Open visits may still write to a spool that has been given up.
    private final Map<Path, Spool> spools = new HashMap<>();
    private long askAgainNs = System.nanoTime();
    private long unfitAgainNs = System.nanoTime();
    private String warning = "";
    private boolean hasWarnedOfToken;

    /**
     * What a process knows of its agent.
     *
     * @param key the fleet's trail key in hex, or nothing
     * @param outlet takes the lines of new visits
     */
    record State(String crumb, String key, Outlet outlet, Endpoint endpoint) {
        boolean hasMetAgent() {
            return endpoint == Endpoint.AGENT;
        }

        boolean delivers() {
            return outlet instanceof Spool || hasMetAgent();
        }

        /** Whether only the exporter's spans can reach an agent. */
        boolean isStock() {
            return endpoint == Endpoint.STRANGER && !delivers();
        }
    }

    /**
     * What the endpoint has shown itself to be. A stranger may be a Collector, which passes the exporter's spans on.
     */
    enum Endpoint {
        UNKNOWN,
        STRANGER,
        AGENT
    }

    /** Waits up to 2 s for the agent's introduction. The link's own notes have this source. */
    Link(AgentClient agent, Path folder, Source source) {
        this.agent = agent;
        this.folder = folder;
        this.source = source;
        express = new Express(agent);
        outbox = new Outbox(express, this::hurry);
        state = new State(Down.UNKNOWN_CRUMB, "", outbox, Endpoint.UNKNOWN);
        flush().join(START_SECONDS, TimeUnit.SECONDS);
        thread.scheduleWithFixedDelay(this::flush, INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    static ScheduledExecutorService newThread(String name) {
        return Executors.newSingleThreadScheduledExecutor(work -> {
            Thread made = new Thread(work, name);
            made.setDaemon(true);
            return made;
        });
    }

    State state() {
        return state;
    }

    /**
     * Renews what is known of the agent, and posts what waits. It fails only if a process with no spool cannot post.
     */
    CompletableResultCode flush() {
        CompletableResultCode result = new CompletableResultCode();
        try {
            thread.submit(() -> send() || state.outlet() != outbox ? result.succeed() : result.fail());
        } catch (RejectedExecutionException closed) {
            result.fail();
        }
        return result;
    }

    CompletableResultCode close() {
        return flush().whenComplete(thread::shutdown);
    }

    /** While the agent is down the flag stays set, so failures wait for the timer like the rest. */
    private void hurry() {
        if (!isHurried.getAndSet(true)) {
            flush();
        }
    }

    private boolean send() {
        express.tidy();
        try {
            // Spans go only to an endpoint that has just shown itself to be an agent.
            if (System.nanoTime() - askAgainNs >= 0) {
                meetAgent(agent.introduction());
            }
            isHurried.set(false);
            outbox.send(source, agent);
            return true;
        } catch (IOException error) {
            askAgainNs = System.nanoTime();
            warnOf(error);
            if (!state.hasMetAgent()) {
                awaitAgent(error instanceof AgentClient.Stranger ? Endpoint.STRANGER : state.endpoint());
            } else if (error instanceof AgentClient.Unauthorized
                    && !keyInFolder().isEmpty()) {
                // A revocation replaces both the token and the key.
                state = new State(state.crumb(), keyInFolder(), state.outlet(), state.endpoint());
            }
            if (unfit.get() != null && state.outlet() != outbox && System.nanoTime() - unfitAgainNs >= 0) {
                unfitAgainNs = System.nanoTime() + INTRODUCTION_LIFE_NS;
                writeUnfit(unfit.get());
            }
            return false;
        }
    }

    /**
     * Takes from the folder what no introduction has given. An agent that has left its key there reads that folder, now
     * or when it is back. A first agent may too.
     */
    private void awaitAgent(Endpoint endpoint) {
        String key = keyInFolder();
        String crumb = inFolder("crumb", CRUMB);
        if (state.delivers()) {
            state = new State(
                    crumb.isEmpty() ? state.crumb() : crumb,
                    key.isEmpty() ? state.key() : key,
                    state.outlet(),
                    endpoint);
            return;
        }
        boolean mayBeRead = endpoint != Endpoint.STRANGER || !key.isEmpty();
        Outlet outlet = mayBeRead ? outletIn(folder, !key.isEmpty()) : outbox;
        state = new State(crumb.isEmpty() || outlet == outbox ? Down.UNKNOWN_CRUMB : crumb, key, outlet, endpoint);
        if (!mayBeRead && spools.containsKey(folder)) {
            outbox.takeBack();
            try {
                spools.remove(folder).discard();
            } catch (IOException error) {
                LOG.log(Level.FINE, "cannot remove a spool that no agent reads", error);
            }
        }
    }

    private void meetAgent(Map<String, String> introduction) throws IOException {
        String crumb = introduction.getOrDefault("crumb", "");
        if (!CRUMB.matcher(crumb).matches()) {
            throw new AgentClient.Stranger();
        }
        askAgainNs = System.nanoTime() + INTRODUCTION_LIFE_NS;
        Path rings = Path.of(introduction.getOrDefault("rings", ""));
        String id = introduction.getOrDefault("rings_id", "");
        Outlet outlet = Stream.of(folder, rings)
                .filter(path -> !id.isEmpty() && Folder.identify(path).equals(id))
                .findFirst()
                .map(path -> outletIn(path, true))
                .orElse(outbox);
        if (outlet == outbox) {
            // A failure that was posted while the spool was being made would mark the host as having an exporter.
            express.open();
            outbox.takeBack();
        }
        if (!state.delivers() && spools.containsKey(folder) && spools.get(folder) != outlet) {
            spools.remove(folder).discard();
        }
        state = new State(crumb, checkedKey(introduction.getOrDefault("trail_key", "")), outlet, Endpoint.AGENT);
        String reason = outlet == outbox ? "this process cannot write to " + rings : unfit.get();
        warn(reason == null ? "" : "Backtrail cannot prove traces complete: " + reason);
        if (reason != null) {
            writeUnfit(reason);
        }
    }

    private Outlet outletIn(Path rings, boolean isAgents) {
        try {
            if (!spools.containsKey(rings)) {
                spools.put(rings, new Spool(rings));
            }
            spools.get(rings).maintain();
            if (!state.delivers()) {
                outbox.handOver(spools.get(rings), isAgents);
            }
            return isAgents ? spools.get(rings) : outbox;
        } catch (IOException error) {
            // The folder is not this user's to write in, or is full. The next introduction tries again.
            return outbox;
        }
    }

    /** Looks after the spool. Call it from a thread other than the link's, which may be waiting for the agent. */
    void maintain() {
        try {
            if (state.outlet() instanceof Spool spool) {
                spool.maintain();
            }
        } catch (IOException error) {
            LOG.log(Level.FINE, "cannot replace the spool; the next introduction may give it up", error);
        }
    }

    /** Tells the agent, now and once a second from now on, that the plug-in cannot see all that this process does. */
    void reportUnfit(String reason) {
        if (unfit.compareAndSet(null, reason)) {
            writeUnfit(reason);
        }
    }

    private void writeUnfit(String reason) {
        state.outlet().write(Outlet.Line.note(source, "f".repeat(32), reason, "unfit"));
    }

    /** Tells the agent that some record may be missing. A process with no spool vouches for nothing as it is. */
    void countLoss(Throwable cause) {
        if (cause instanceof LinkageError) {
            reportUnfit("the plug-in does not fit this version of the SDK: " + cause);
        }
        if (state.outlet() instanceof Spool spool) {
            spool.countLoss();
        }
        LOG.log(Level.FINE, "the Backtrail plug-in has lost a record", cause);
    }

    private String keyInFolder() {
        return inFolder("trail.key", KEY);
    }

    /** The text of one of the agent's files, or nothing. */
    private String inFolder(String file, Pattern form) {
        try {
            String text = Files.readString(folder.resolve(file));
            return form.matcher(text).matches() ? text : "";
        } catch (IOException missing) {
            return "";
        }
    }

    private static String checkedKey(String key) {
        return KEY.matcher(key).matches() ? key : "";
    }

    private void warnOf(IOException error) {
        if (!(error instanceof AgentClient.Unauthorized)) {
            warn("no Backtrail agent answers at " + agent.endpoint() + "; still trying");
        } else if (!hasWarnedOfToken) {
            hasWarnedOfToken = true;
            LOG.warning("the Backtrail agent at " + agent.endpoint() + " answers 401 Unauthorized;"
                    + " put its token in OTEL_EXPORTER_OTLP_HEADERS, as Authorization=Bearer%20TOKEN");
        }
    }

    private void warn(String text) {
        if (!text.isEmpty() && !text.equals(warning)) {
            LOG.warning(text);
        }
        warning = text;
    }
}
