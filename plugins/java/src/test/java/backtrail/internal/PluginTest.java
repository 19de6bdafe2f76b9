package backtrail.internal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import backtrail.Backtrail;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.common.Value;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.proto.trace.v1.TracesData;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.resources.internal.Entity;
import io.opentelemetry.sdk.resources.internal.EntityUtil;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.SpanProcessor;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirDeletionStrategy.IgnoreFailures;

class PluginTest {
    private FakeAgent agent;
    private OpenTelemetrySdk sdk;
    private Tracer tracer;

    /** The watcher's last look may replace the spool while its folder is being deleted. */
    @BeforeEach
    void startAgent(@TempDir(deletionStrategy = IgnoreFailures.class) Path folder) throws IOException {
        // A socket's own address could not be this long.
        agent = new FakeAgent(Files.createDirectory(folder.resolve("x".repeat(120))));
    }

    private void start(Map<String, String> settings, SpanProcessor... others) {
        Map<String, String> all = new HashMap<>(settings);
        all.putAll(Map.of(
                "otel.exporter.otlp.endpoint",
                agent.endpoint(),
                "otel.exporter.otlp.protocol",
                "http/protobuf",
                "otel.metrics.exporter",
                "none",
                "otel.logs.exporter",
                "none",
                "backtrail.data.dir",
                agent.folder + "/none"));
        sdk = AutoConfiguredOpenTelemetrySdk.builder()
                .addPropertiesCustomizer(config -> all)
                .addTracerProviderCustomizer(
                        (builder, config) -> builder.addSpanProcessor(SpanProcessor.composite(others)))
                .disableShutdownHook()
                .build()
                .getOpenTelemetrySdk();
        awaitAgent();
    }

    private void awaitAgent() {
        // On a busy machine the first request for an introduction may time out.
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
            while (!Processor.current().link().state().hasMetAgent()) {
                flush();
            }
        });
        tracer = sdk.tracerBuilder("scope")
                .setInstrumentationVersion("1")
                .setSchemaUrl("url")
                .build();
    }

    @AfterEach
    void stop() {
        sdk.close();
        agent.close();
    }

    private Span span(SpanKind kind) {
        return tracer.spanBuilder("work").setSpanKind(kind).startSpan();
    }

    private Span child(Span parent, String name) {
        return tracer.spanBuilder(name).setParent(Context.root().with(parent)).startSpan();
    }

    private Span calling(Span span) {
        sdk.getPropagators()
                .getTextMapPropagator()
                .inject(Context.root().with(span), new HashMap<String, String>(), Map::put);
        return span;
    }

    private boolean flush() {
        return sdk.getSdkTracerProvider().forceFlush().join(1, TimeUnit.MINUTES).isSuccess();
    }

    /** A request that fails while the spool is being made still writes to the outbox. */
    @Test
    void aProcessThatGetsASpoolNeverLetsItsOutboxPostAFailure() throws ReflectiveOperationException {
        start(Map.of());
        Link link = Processor.current().link();
        var express = Link.class.getDeclaredField("express");
        express.setAccessible(true);
        assertTrue(link.state().outlet() instanceof Spool);
        assertFalse(((Express) express.get(link)).tidy());
    }

    @Test
    void aSpanIsWhatTheStockExporterWouldSend() throws IOException {
        start(Map.of());
        Attributes everything = Attributes.builder()
                .put("empty", "")
                .put("yes", true)
                .put("no", false)
                .put("int", -3)
                .put("float", 0.5)
                .put("texts", "a", "é")
                .put("ints", 0, 1)
                .put(
                        AttributeKey.valueKey("map"),
                        Value.of(Map.of(
                                "bytes", Value.of(new byte[] {-1}), "list", Value.of(Value.of(1), Value.empty()))))
                .build();
        SpanContext parent = Headers.read("00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01", "rojo=1", "");
        Entity service = Entity.builder(
                        "service",
                        Attributes.builder().put("service.name", "rates").build())
                .build();
        Span span = SdkTracerProvider.builder()
                .addResource(EntityUtil.createResource(List.of(service)))
                .addSpanProcessor(SimpleSpanProcessor.create(InMemorySpanExporter.create()))
                .build()
                .tracerBuilder("scope")
                .setInstrumentationVersion("1")
                .setSchemaUrl("url")
                .build()
                .spanBuilder("name")
                .setParent(Context.root().with(Span.wrap(parent)))
                .setSpanKind(SpanKind.CONSUMER)
                .startSpan();
        for (int i = 0; i < 130; i++) {
            span.addEvent("event", everything).addLink(parent, everything);
        }
        span.setAllAttributes(everything)
                .setAttribute("long", "é".repeat(9000))
                .setStatus(StatusCode.ERROR, "message")
                .end();
        SpanData data = ((ReadableSpan) span).toSpanData();
        try (var stock = OtlpHttpSpanExporter.builder()
                .setEndpoint(agent.endpoint() + "/v1/traces")
                .setTimeout(1, TimeUnit.MINUTES)
                .build()) {
            stock.export(List.of(data)).join(1, TimeUnit.MINUTES);
        }
        byte[] ours = new Source(data.getResource(), data.getInstrumentationScopeInfo())
                .resourceSpans(
                        List.of(Otlp.span(new Proto(), data, "", Set.of()).copyFrom(0)));
        assertEquals(List.of(TracesData.parseFrom(new Proto().bytes(1, ours).copyFrom(0))), agent.posts);
    }

    @Test
    void theApplicationsSamplerDecidesOnlyWhatItsExportersGet() throws Exception {
        InMemorySpanExporter exporter = InMemorySpanExporter.create();
        start(Map.of("otel.traces.sampler", "always_off"), SimpleSpanProcessor.create(exporter));
        span(SpanKind.SERVER).end();
        agent.waitFor("\\[work] 1 b7ac\\w{12} entry 0; end 1");
        assertEquals(List.of(), exporter.getFinishedSpanItems());
    }

    @Test
    void otherExportersGetMarkedCopiesAndTheAgentGetsNone() {
        InMemorySpanExporter exporter = InMemorySpanExporter.create();
        start(Map.of(), SimpleSpanProcessor.create(exporter));
        span(SpanKind.SERVER).end();
        assertTrue(flush());
        SpanData copy = exporter.getFinishedSpanItems().get(0);
        assertEquals(
                List.of("copy", "b7acb7ac"),
                List.of(copy.getAttributes().get(Otlp.STAMP), copy.getTraceId().substring(8, 16)));
        assertEquals(List.of(), agent.posts);
    }

    @Test
    void aSpanThatStartsFullOfAttributesIsStillMarkedAsACopy() {
        start(Map.of("otel.span.attribute.count.limit", "1"));
        tracer.spanBuilder("work").setAttribute("parcel", 7).startSpan().end();
        assertTrue(flush());
        assertEquals(List.of(), agent.posts);
    }

    @Test
    void onlyTheRootThatMadeATraceIdTakesItsVisitIdFromThat() throws Exception {
        start(Map.of());
        Span root = span(SpanKind.SERVER);
        root.end();
        String id = root.getSpanContext().getTraceId();
        agent.waitFor("\\[work] 1 b7ac[0-7]" + id.substring(21) + " entry");
        assertEquals(-1, MarkedIds.ofVisit(id).indexOf(id.substring(21)));
    }

    @Test
    void everyRecordIsCountedOnceWhenInterruptedThreadsRaceWithTheirRequestsEnd() throws Exception {
        start(Map.of());
        ExecutorService pool = Executors.newFixedThreadPool(4);
        for (int i = 0; i < 1000; i++) {
            Span request = span(SpanKind.SERVER);
            pool.execute(() -> calling(request));
            pool.execute(() -> {
                Thread.currentThread().interrupt();
                child(request, "child").end();
            });
            Thread.yield();
            request.end();
        }
        pool.shutdown();
        assertTrue(pool.awaitTermination(1, TimeUnit.MINUTES));
        var ends = agent.find("; end (\\d+)");
        assertEquals(
                3000,
                ends.stream().mapToInt(end -> Integer.parseInt(end.group(1))).sum());
        assertEquals(ends.size(), agent.find("; begin ").size());
    }

    @Test
    void aFullSpoolCountsItsDropsAndKeepsRoomForFailures() {
        start(Map.of());
        for (int i = 0; i < 66; i++) {
            span(SpanKind.SERVER)
                    .setAttribute("padding", "x".repeat(1 << 20))
                    .setStatus(i < 33 ? StatusCode.OK : StatusCode.ERROR)
                    .end();
        }
        // 31 successes fit, and then 4 failures. The Begins after the first failure do not.
        ByteBuffer spool = agent.spool();
        assertEquals(List.of(2 + 29 + 32, 29), List.of(spool.getInt(8), spool.getInt(12)));
    }

    @Test
    void aSpoolThatReplacesAnotherReportsALoss() throws IOException {
        start(Map.of());
        try (var spools = Files.newDirectoryStream(agent.folder, "*.spool")) {
            Files.delete(spools.iterator().next());
        }
        Processor.current().link().maintain();
        assertEquals(1, agent.spool().getInt(8));
    }

    @Test
    void withoutTheFolderSpansArePostedUntilTheyAreTaken() throws Exception {
        agent.folder = agent.folder.resolve("missing");
        start(Map.of());
        agent.waitFor("cannot write to .*missing] unfit");
        agent.refuses = true;
        span(SpanKind.SERVER).end();
        assertFalse(flush());
        agent.refuses = false;
        agent.waitFor("(?s)note 700; begin entry.*\\[work] 1 \\w+ entry 700; end 1");
    }

    @Test
    void everyRequestToTheAgentHasTheExportersHeadersAndA401IsLoggedOnce() throws Exception {
        agent.folder = agent.folder.resolve("missing");
        agent.authorization = "Bearer ab==";
        start(Map.of(
                "otel.exporter.otlp.headers", "authorization=other",
                "otel.exporter.otlp.traces.headers", "team=a, Authorization = Bearer%20ab==,"));
        span(SpanKind.SERVER).setStatus(StatusCode.ERROR).end();
        agent.waitFor("end 1");
        assertEquals(0, agent.unauthorized.get());

        List<String> logged = new CopyOnWriteArrayList<>();
        Logger.getLogger("backtrail").setFilter(record -> logged.add(record.getMessage()));
        agent.authorization = "Bearer new";
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
            while (agent.unauthorized.get() < 3 || !logged.toString().contains("401 Unauthorized")) {
                flush();
            }
        });
        Logger.getLogger("backtrail").setFilter(null);
        assertEquals(
                1,
                logged.stream()
                        .filter(text -> text.contains("401 Unauthorized"))
                        .count());
    }

    @Test
    void aRabbitPublishThatInjectsTwiceIsOneCall() throws IOException {
        start(Map.of());
        for (String scope : List.of("io.opentelemetry.rabbitmq-2.7", "batch")) {
            calling(calling(sdk.getTracer(scope)
                            .spanBuilder("publish")
                            .setSpanKind(SpanKind.PRODUCER)
                            .startSpan()))
                    .end();
        }
        assertEquals(
                List.of("1", "1", "2"),
                agent.find("call message \\w+ (\\d)").stream()
                        .map(call -> call.group(1))
                        .toList());
    }

    @Test
    void aTraceThatBeginsInAThreadThatARequestMadeIsAnUnansweredCall() throws Exception {
        start(Map.of());
        Span request = span(SpanKind.SERVER);
        List<Runnable> tasks = List.of(
                () -> child(request, "kept").end(),
                () -> span(SpanKind.CONSUMER).end(),
                () -> span(SpanKind.INTERNAL).end(),
                request::end,
                () -> span(SpanKind.INTERNAL).end());
        List<Integer> calls = new ArrayList<>();
        for (Thread thread : Context.root()
                .with(request)
                .wrap(() -> tasks.stream().map(Thread::new).toList())
                .call()) {
            thread.start();
            thread.join();
            calls.add(agent.find("call request").size());
        }
        assertEquals(List.of(0, 0, 1, 1, 2), calls);
    }

    @Test
    void aThreadsThreadStillKnowsTheRequestThatMadeIt() throws Exception {
        start(Map.of());
        Span request = span(SpanKind.SERVER);
        FutureTask<Thread> make =
                new FutureTask<>(() -> new Thread(() -> span(SpanKind.INTERNAL).end()));
        Context.root().with(request).wrap(() -> new Thread(make)).call().start();
        request.end();
        make.get().start();
        make.get().join();
        assertEquals(1, agent.find("call request").size());
    }

    @Test
    void aCallWithNoContextGivesOneGapToEachRequestThatMayOwnIt() throws Exception {
        start(Map.of());
        Span earlier = span(SpanKind.SERVER);
        Span job = span(SpanKind.INTERNAL);
        calling(child(job, "has an owner")).end();
        job.end();
        earlier.end();
        List<Span> owners = List.of(span(SpanKind.SERVER), span(SpanKind.CONSUMER));
        List.of(calling(span(SpanKind.CLIENT)), calling(span(SpanKind.CLIENT))).forEach(Span::end);
        Span later = span(SpanKind.SERVER);
        owners.forEach(Span::end);
        later.end();
        List<Integer> gaps = new ArrayList<>();
        for (Span span : List.of(earlier, owners.get(0), owners.get(1), later)) {
            gaps.add(agent.find("call request " + span.getSpanContext().getSpanId())
                    .size());
        }
        assertEquals(List.of(0, 1, 1, 0), gaps);
        assertEquals(5, agent.find("call request").size());
    }

    @Test
    void aTimersCallAfterItsRequest() throws Exception {
        start(Map.of());
        Timer timer = new Timer(true);
        FutureTask<Void> call =
                new FutureTask<>(() -> calling(span(SpanKind.CLIENT)).end(), null);
        Span request = span(SpanKind.SERVER);
        request.end();
        TimerTask task = new TimerTask() {
            @Override
            public void run() {
                call.run();
            }
        };
        Context.root().with(request).wrap(() -> timer.schedule(task, 0)).run();
        call.get();
        timer.cancel();
        String gap = "call request " + request.getSpanContext().getSpanId();
        knownIssue(
                "a_java_timers_call_after_its_request_leaves_a_gap",
                !agent.find(gap).isEmpty());
    }

    @Test
    void aHeartbeatAmidARequest() throws Exception {
        start(Map.of());
        Thread heartbeat = new Thread(() -> calling(span(SpanKind.CLIENT)).end());
        Span request = span(SpanKind.SERVER);
        heartbeat.start();
        heartbeat.join();
        request.end();
        String gap = "call request " + request.getSpanContext().getSpanId();
        knownIssue("a_heartbeat_gives_no_request_a_gap", agent.find(gap).isEmpty());
    }

    private static void knownIssue(String name, boolean holds) {
        assertFalse(holds, name + " now passes; make it an ordinary test");
    }

    @Test
    void aBrokenPipeAmidAResponseIsTheClientsOnlyIfItsConnectionShowsThat() {
        start(Map.of());
        List<String> endings = new ArrayList<>();
        for (String server : List.of("sound", "left", "silent")) {
            Span request = span(SpanKind.SERVER);
            Context context = Context.root().with(request);
            Replies.prepare(context, new Response() {
                @Override
                public boolean hasBegun() {
                    return true;
                }

                @Override
                public String ending() {
                    return server.equals("left") ? Ending.CLIENT : null;
                }

                @Override
                public OptionalInt status() {
                    return server.equals("sound") ? OptionalInt.of(200) : OptionalInt.empty();
                }
            });
            Outcomes.caught(context, new IllegalStateException(new IOException("Broken pipe")));
            SpanData judged = Outcomes.judge(Processor.requestIn(context), ((ReadableSpan) request).toSpanData())
                    .span();
            endings.add(judged.getAttributes().get(AttributeKey.stringKey("backtrail.ended_by")));
            request.end();
        }
        assertEquals(List.of(Ending.SERVER, Ending.CLIENT, Ending.UNKNOWN), endings);
    }

    @Test
    void aMissingPropagatorIsReported() throws Exception {
        start(Map.of("otel.propagators", "baggage"));
        agent.waitFor("lacks tracecontext] unfit");
    }

    private void startByHand() {
        Map<String, String> settings =
                Map.of("otel.exporter.otlp.endpoint", agent.endpoint(), "backtrail.data.dir", agent.folder + "/none");
        settings.forEach(System::setProperty);
        sdk = OpenTelemetrySdk.builder()
                .setTracerProvider(Backtrail.build(SdkTracerProvider.builder()))
                .build();
        settings.keySet().forEach(System::clearProperty);
        awaitAgent();
    }

    @Test
    void aHandBuiltSdkIsReportedIfARequestDoesNotPassThePropagator() throws Exception {
        startByHand();
        span(SpanKind.SERVER).end();
        assertFalse(agent.find("has read none] unfit").isEmpty());
    }

    @Test
    void aStartRemovesOnlyDeadSpoolsAndCountsTheirFailures() throws IOException {
        start(Map.of());
        span(SpanKind.SERVER).end();
        span(SpanKind.SERVER).setStatus(StatusCode.ERROR).end();
        span(SpanKind.SERVER).setAttribute("http.response.status_code", 503).end();
        span(SpanKind.SERVER);
        List<File> live = spools();
        Files.write(agent.folder.resolve("dead.spool"), agent.spool().array());
        File newest = agent.folder.resolve("newest.spool").toFile();
        try (RandomAccessFile file = new RandomAccessFile(newest, "rw")) {
            file.setLength(258 << 20);
        }
        assertTrue(newest.setLastModified(System.currentTimeMillis() + 3_600_000));

        new Spool(agent.folder);
        List<File> left = new ArrayList<>(spools());
        assertTrue(left.removeAll(live));
        assertEquals(1, left.size());
        assertEquals(3, Files.readAllBytes(left.get(0).toPath())[12]);
    }

    private List<File> spools() {
        return List.of(agent.folder.toFile().listFiles((folder, name) -> name.endsWith(".spool")));
    }

    @Test
    void aMessageSentThroughAnotherPropagatorIsStillACall() throws Exception {
        start(Map.of());
        span(SpanKind.PRODUCER).end();
        agent.waitFor("call message b7ac\\w+ 1  ; end 2");
    }

    @Test
    void aResponseIsAReplyOnlyIfItsHeadersWereCaptured() throws Exception {
        start(Map.of());
        calling(span(SpanKind.CLIENT))
                .setAttribute("http.response.status_code", 200)
                .end();
        assertEquals(List.of(), agent.find("reply"));
        calling(span(SpanKind.CLIENT))
                .setAttribute(AttributeKey.stringArrayKey("http.response.header.date"), List.of("today"))
                .end();
        agent.waitFor("reply indirect 1 ; end 3");
    }

    @Test
    void aRequestThatStaysOpenIsListedAndNamedAndThenMarkedAsAStream() throws Exception {
        start(Map.of());
        Span request = span(SpanKind.SERVER).updateName("GET /late");
        agent.waitFor("\\[GET /late] 1 \\w+ span");
        assertEquals(
                request.getSpanContext().getTraceId(),
                HexFormat.of().formatHex(agent.spool().array(), 768 << 10, (768 << 10) + 16));
        assertEquals(Optional.empty(), Backtrail.replyTrail(Context.root().with(request)));
        agent.waitFor("\\[http send] 1 \\w+ span");
        request.end();
        agent.waitFor("end 3");
        assertEquals(0, agent.spool().getLong(768 << 10));
    }

    @Test
    void aForgottenSpanEndsItsVisitOnceItIsFreedAndAHeldOneDoesNot() throws Exception {
        start(Map.of());
        Span request = span(SpanKind.SERVER);
        Span held = child(request, "held");
        child(request, "forgotten");
        request.end();
        agent.waitFor("\\[forgotten]");
        assertEquals(List.of(), agent.find("; end "));
        held.end();
        agent.waitFor("\\[held] .* end 3");
    }

    @Test
    void aRefusedConnectionIsAnAnswerThoughItsClientWrapsTheException() throws Exception {
        start(Map.of());
        for (IOException cause : List.of(new IOException("reset"), new ConnectException("refused"))) {
            assertEquals(List.of(), agent.find("reply"));
            calling(span(SpanKind.CLIENT))
                    .recordException(new IllegalStateException(cause))
                    .setStatus(StatusCode.ERROR)
                    .end();
        }
        assertEquals(1, agent.find("reply indirect 1 ; end 3").size());
    }

    @Test
    void aCallToAwsLeavesNoGap() throws Exception {
        start(Map.of());
        span(SpanKind.CLIENT)
                .setAttribute("rpc.system", "aws-api")
                .setAttribute("http.request.method", "GET")
                .end();
        agent.waitFor("entry 0; end 1");
    }

    private Context extract(TextMapGetter<Map<String, String>> getter) {
        Map<String, String> headers = Map.of("traceparent", "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01");
        return Backtrail.propagator().extract(Context.root(), headers, getter);
    }

    @Test
    void aRequestThatComesAfterTheShutdownIsALoss() {
        start(Map.of());
        sdk.close();
        extract(new Getter());
        assertEquals(1, agent.spool().getInt(8));
    }

    @Test
    void anSdkThatLacksAMethodIsReportedAndKeepsItsTrace() throws Exception {
        start(Map.of());
        Context read = extract(new Getter() {
            @Override
            public Iterator<String> getAll(Map<String, String> headers, String key) {
                throw new NoSuchMethodError("getAll");
            }
        });
        assertTrue(Span.fromContext(read).getSpanContext().isValid());
        agent.waitFor("does not fit this version.*] unfit");
    }

    private static class Getter implements TextMapGetter<Map<String, String>> {
        @Override
        @SuppressWarnings("deprecation")
        public Iterable<String> keys(Map<String, String> headers) {
            return headers.keySet();
        }

        @Override
        public String get(Map<String, String> headers, String key) {
            return headers.get(key);
        }
    }
}
