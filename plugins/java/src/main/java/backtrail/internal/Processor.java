package backtrail.internal;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.common.Clock;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.common.InstrumentationScopeInfo;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.IdGenerator;
import io.opentelemetry.sdk.trace.ReadWriteSpan;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.SdkTracerProviderBuilder;
import io.opentelemetry.sdk.trace.SpanProcessor;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Sorts the SDK's spans into visits, counts their calls, and records each span as it ends. It never throws. */
public final class Processor implements SpanProcessor {
    private static volatile Processor current;

    private final Map<Id, Place> places = new ConcurrentHashMap<>();
    private final Map<InstrumentationScopeInfo, Source> sources = new ConcurrentHashMap<>();
    private final Resource resource;
    private final Clock clock;
    private final Set<String> hidden;
    private final Source own;
    private final Link link;
    private final Watcher watcher;
    /** The application's span processors. */
    private final SpanProcessor others;

    private volatile boolean isShutDown;
    private volatile boolean isPropagatorInDoubt;

    /**
     * Where the agent is, and what to leave out.
     *
     * @param endpoint the SDK's OTLP endpoint
     * @param headers the exporter's list of headers, with any token for the agent
     * @param dataDir the agent's folder
     * @param hidden the attributes that only the plug-in has asked for
     */
    public record Settings(String endpoint, String headers, String dataDir, Set<String> hidden) {
        /**
         * Reads settings that have names such as {@code otel.exporter.otlp.endpoint}, and are null if they are not set.
         */
        public static Settings read(Function<String, String> setting, Set<String> hidden) {
            Function<String, Optional<String>> given = name ->
                    Optional.ofNullable(setting.apply(name)).map(String::trim).filter(text -> !text.isEmpty());
            Optional<String> endpoint = given.apply("otel.exporter.otlp.traces.endpoint")
                    .or(() -> given.apply("otel.exporter.otlp.endpoint"));
            // The link has no TLS, so it must not send a secret that is meant for an endpoint that has.
            Optional<String> headers = given.apply("otel.exporter.otlp.traces.headers")
                    .or(() -> given.apply("otel.exporter.otlp.headers"))
                    .filter(list -> !endpoint.orElse("").matches("(?i)https:.*"));
            return new Settings(
                    endpoint.orElse("localhost:4318"),
                    headers.orElse(""),
                    given.apply("backtrail.data.dir").orElse("/dev/shm/backtrail"),
                    hidden);
        }
    }

    private Processor(Settings settings, Resource resource, Clock clock, SpanProcessor others) {
        this.others = others;
        this.resource = resource;
        this.clock = clock;
        hidden = new HashSet<>(settings.hidden());
        hidden.add(Otlp.STAMP.getKey());
        own = sourceOf(InstrumentationScopeInfo.create("backtrail"));
        link = new Link(
                new AgentClient(settings.endpoint(), ExporterHeaders.lines(settings.headers())),
                Path.of(settings.dataDir(), "rings").toAbsolutePath(),
                own);
        watcher = new Watcher(places, link, own, hidden);
    }

    /** Adds the plug-in to the builder, around the sampler and the ID generator that it has. */
    public static Processor install(SdkTracerProviderBuilder builder, Settings settings) {
        Optional<Resource> resource = setting(builder, Resource.class);
        Optional<Sampler> sampler = setting(builder, Sampler.class);
        List<?> others = setting(builder, List.class).orElse(List.of());
        Processor processor = new Processor(
                settings,
                resource.orElse(Resource.getDefault()),
                setting(builder, Clock.class).orElse(Clock.getDefault()),
                SpanProcessor.composite(others.stream()
                        .filter(SpanProcessor.class::isInstance)
                        .map(SpanProcessor.class::cast)
                        .toList()));
        if (resource.isEmpty() || sampler.isEmpty()) {
            processor.reportUnfit("the plug-in cannot read the settings of this version of the SDK");
        }
        Sampler usual = Sampler.parentBased(Sampler.alwaysOn());
        builder.setSampler(
                new VisitSampler(sampler.filter(own -> !usual.equals(own)).orElse(Sampler.alwaysOn()), processor));
        builder.setIdGenerator(
                new MarkedIds(setting(builder, IdGenerator.class).orElse(IdGenerator.random()), processor.link));
        builder.addSpanProcessor(processor);
        current = processor;
        LostWork.watch();
        return processor;
    }

    /** The builder has no getters, so this finds its private field of that type. */
    private static <T> Optional<T> setting(SdkTracerProviderBuilder builder, Class<T> type) {
        try {
            for (Field field : SdkTracerProviderBuilder.class.getDeclaredFields()) {
                if (field.getType() == type && !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                    return Optional.ofNullable(type.cast(field.get(builder)));
                }
            }
            return Optional.empty();
        } catch (IllegalAccessException refused) {
            return Optional.empty();
        }
    }

    /** The processor that the hooks report to, or null. */
    static Processor current() {
        return current;
    }

    /** Whether the SDK's OTLP endpoint is an agent, which would only ignore this span. */
    public static boolean isDeliveredToEndpoint(ReadableSpan span) {
        return current != null && current.link.state().hasMetAgent() && span.getAttribute(Otlp.STAMP) != null;
    }

    /** Makes this host stop vouching, because the plug-in cannot see all that this process does. */
    public void reportUnfit(String reason) {
        link.reportUnfit(reason);
    }

    boolean isShutDown() {
        return isShutDown;
    }

    Link link() {
        return link;
    }

    /** Returns null unless the span is open, and its context has not been through a propagator. */
    Place placeOf(SpanContext span) {
        return span.isRemote() || !span.isValid() ? null : places.get(Id.of(span));
    }

    /** The open request that the span lies in, or null. */
    Place requestOf(SpanContext span) {
        Place inner = placeOf(span);
        return inner == null || inner.request == null ? null : places.get(inner.request);
    }

    /** The open request that the context's span lies in, or null. */
    static Place requestIn(Context context) {
        return current == null
                ? null
                : current.requestOf(Span.fromContext(context).getSpanContext());
    }

    /** Keeps the context's request open, though its span ends, until the result has run. Run that once. */
    static Runnable hold(Context context) {
        Place request = requestIn(context);
        if (request == null) {
            return () -> {};
        }
        Processor processor = current;
        request.awaitedEnds.incrementAndGet();
        return () -> processor.onEnd(request.span);
    }

    /** Gives the trace of the context's request a gap, since its handler's spans go elsewhere. */
    static void lacksSpans(Context context) {
        Optional.ofNullable(requestIn(context)).ifPresent(request -> request.visit.countMissingRecord());
    }

    /**
     * Has each request check that the plug-in's propagator reads headers. Nothing else shows what a hand-built SDK
     * uses.
     */
    public void doubtPropagator() {
        isPropagatorInDoubt = true;
    }

    void trustPropagator() {
        if (isPropagatorInDoubt) {
            isPropagatorInDoubt = false;
        }
    }

    private void checkPropagator(ReadableSpan span) {
        if (isPropagatorInDoubt
                && (span.getKind() == SpanKind.SERVER
                        || span.getParentSpanContext().isRemote())) {
            reportUnfit("a request has come, and Backtrail.propagator() has read none");
        }
    }

    @Override
    public void onStart(Context context, ReadWriteSpan span) {
        try {
            Origin origin = Origin.of(span.getSpanContext());
            if (origin == null) {
                reportUnfit("the sampler was replaced after the plug-in was installed");
            } else {
                checkPropagator(span);
                Place added = place(span, origin);
                added.isInHttpCall |= Calls.isHttpCall(span);
                PollLoops.noteStart(added);
                LostWork.noteStart(span);
                places.put(Id.of(span.getSpanContext()), added);
            }
        } catch (Throwable problem) {
            link.countLoss(problem);
        }
    }

    private Place place(ReadWriteSpan span, Origin origin) {
        SpanContext context = span.getSpanContext();
        SpanContext parent = span.getParentSpanContext();
        Source source = sourceOf(span.getInstrumentationScopeInfo());
        boolean isInherited = origin.equals(Origin.of(parent));
        Place above = isInherited ? placeOf(parent) : null;
        if (above != null && above.visit.enter()) {
            above.hasChildren = true;
            Place below = new Place(span, above.visit, Visit.Role.SPAN, source, above.request);
            below.isInHttpCall = above.isInHttpCall;
            return below;
        }
        long startNs = clock.now() - span.getLatencyNanos();
        if (isInherited) {
            return new Place(span, lateVisit(context, source, startNs, span.getName()), Visit.Role.TOP, source, null);
        }
        // A span of any kind may continue a message's trace. No caller waits for it, so its failure is its own to fire.
        boolean takesRequest = span.getKind() == SpanKind.SERVER;
        boolean isEntry = !takesRequest || !origin.isSigned();
        Visit visit = new Visit(
                new Id(context.getTraceId(), origin.visitId()),
                origin,
                source,
                link.state().outlet());
        // A delivery is an entry whatever the agent would make of its signature.
        boolean isDelivery = Deliveries.isOne(span);
        String inbound = isDelivery ? Down.parse(origin.inbound()).text() : origin.inbound();
        visit.begin(isEntry || isDelivery, startNs, parent.getSpanId(), inbound, span.getName());
        return new Place(
                span, visit, isEntry ? Visit.Role.ENTRY : Visit.Role.TOP, source, takesRequest ? Id.of(context) : null);
    }

    /** Records a call that nothing will answer, from a span that may have ended. */
    void recordLostWork(Visit visit, SpanContext span) {
        (visit.enter() ? visit : lateVisit(span, own, clock.now(), "")).call(span.getSpanId(), false, "");
    }

    /** Records a span of the plug-in's own under a span that has been recorded. */
    void recordSequel(Visit.Role role, SpanData sequel) {
        Source source = sourceOf(sequel.getInstrumentationScopeInfo());
        lateVisit(sequel.getParentSpanContext(), source, clock.now(), sequel.getName())
                .endSpan(role, source, sequel, hidden);
    }

    /** Begins a visit for work under a span that has ended. Its parent is the visit that the work came from. */
    private Visit lateVisit(SpanContext span, Source source, long startNs, String operation) {
        Origin origin = Origin.of(span);
        Visit late = new Visit(
                new Id(span.getTraceId(), MarkedIds.next()),
                origin,
                source,
                link.state().outlet());
        return late.begin(false, startNs, origin.visitId(), "", operation);
    }

    /**
     * Records a call from the span, and returns its tracestate. That is null for a span that the plug-in has not seen,
     * and if there is no call.
     *
     * @param mayBeRead the headers may only be being read. That is so unless an HTTP client's span has yet to make its
     *     call.
     */
    String call(SpanContext span, boolean mayBeRead) {
        try {
            Origin origin = Origin.of(span);
            Place reader = placeOf(span);
            if (origin == null || mayBeRead && (reader == null || !reader.isInHttpCall)) {
                return null;
            }
            boolean hasOneCall = reader != null
                    && (mayBeRead ? Calls.isHttpCall(reader.liveSpan()) : Calls.isRabbitPublish(reader.liveSpan()));
            int awaited = hasOneCall ? reader.awaitedCall() : 0;
            int number = awaited == 0 ? recordCall(span) : awaited;
            Link.State state = link.state();
            if (state.isStock()) {
                // A trail would make its receiver wait for a record that no agent gets. A stock SDK passes its caller's
                // on.
                return Headers.writeState(origin.inbound(), span.getTraceState());
            }
            String trail = Down.parse(origin.inbound()).next(span.getSpanId(), number, state.crumb());
            String signature = state.key().isEmpty()
                    ? Down.parse(origin.inbound()).signature()
                    : Down.sign(state.key(), span.getTraceId());
            return Headers.writeState(trail + signature, span.getTraceState());
        } catch (Throwable problem) {
            link.countLoss(problem);
            return null;
        }
    }

    private int recordCall(SpanContext span) {
        Place caller = placeOf(span);
        if (caller == null || !caller.visit.enter()) {
            return lateVisit(span, own, clock.now(), "").call(span.getSpanId(), false, "");
        }
        ReadableSpan open = caller.liveSpan();
        String dialled = Calls.dialledBy(open);
        LostWork.noteCall(open);
        synchronized (caller.visit) {
            caller.hasCalled = true;
            caller.dialled = dialled;
            caller.awaited =
                    caller.visit.call(span.getSpanId(), open != null && open.getKind() == SpanKind.PRODUCER, dialled);
            if (open != null && open.getKind() != SpanKind.CLIENT && open.getKind() != SpanKind.PRODUCER) {
                caller.visit.noteLooseCall(span.getSpanId(), caller.awaited);
            }
            return caller.awaited;
        }
    }

    @Override
    public void onEnd(ReadableSpan span) {
        try {
            Id id = Id.of(span.getSpanContext());
            Place ended = places.get(id);
            if (ended == null || ended.awaitedEnds.decrementAndGet() > 0) {
                return;
            }
            Outcomes.Judged judged;
            try {
                // A hook that is asked here may still fail the request.
                judged = Outcomes.judge(ended, span.toSpanData());
                Sequels.noteRecord(ended, span, judged);
            } finally {
                places.remove(id);
            }
            synchronized (ended.visit) {
                Calls.settle(ended, judged.span(), link.state().crumb());
                ended.awaited = 0;
                LostWork.declareDoubt(ended, span);
                if (isShutDown) {
                    // The SDK has made no span since, and nothing shows whether the application asked for one.
                    ended.visit.countMissingRecord();
                }
                ended.visit.endSpan(judged.role(), ended.source, judged.span(), hidden);
            }
        } catch (Throwable problem) {
            link.countLoss(problem);
        }
    }

    private Source sourceOf(InstrumentationScopeInfo scope) {
        return sources.computeIfAbsent(scope, info -> new Source(resource, info));
    }

    @Override
    public boolean isStartRequired() {
        return true;
    }

    @Override
    public boolean isEndRequired() {
        return true;
    }

    @Override
    public CompletableResultCode forceFlush() {
        return link.flush();
    }

    /** Shuts down the application's span processors. The plug-in goes on recording until the JVM halts. */
    public CompletableResultCode prepareForExit() {
        watcher.recordForgotten();
        return CompletableResultCode.ofAll(List.of(others.shutdown(), link.flush()));
    }

    @Override
    public CompletableResultCode shutdown() {
        isShutDown = true;
        watcher.close();
        return link.close();
    }
}
