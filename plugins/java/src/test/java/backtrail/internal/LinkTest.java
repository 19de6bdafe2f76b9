package backtrail.internal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.SdkTracerProviderBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirDeletionStrategy.IgnoreFailures;

/** An endpoint that is a Collector, or a proxy with a limit. */
class LinkTest {
    private FakeAgent agent;
    private Path dataDir;
    private Processor processor;
    private SdkTracerProvider provider;

    @BeforeEach
    void startEndpoint(@TempDir(deletionStrategy = IgnoreFailures.class) Path folder) throws IOException {
        dataDir = folder;
        agent = new FakeAgent(Files.createDirectory(folder.resolve("rings")));
    }

    private void start() {
        SdkTracerProviderBuilder builder = SdkTracerProvider.builder();
        processor =
                Processor.install(builder, new Processor.Settings(agent.endpoint(), "", dataDir.toString(), Set.of()));
        provider = builder.build();
    }

    @AfterEach
    void stop() {
        provider.close();
        agent.close();
    }

    private SpanBuilder request() {
        return provider.get("scope").spanBuilder("work").setSpanKind(SpanKind.SERVER);
    }

    private void flushUntil(BooleanSupplier isDone) {
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
            while (!isDone.getAsBoolean()) {
                provider.forceFlush().join(1, TimeUnit.MINUTES);
            }
        });
    }

    private void leaveInFolder(String key, String crumb) throws IOException {
        Files.writeString(agent.folder.resolve("trail.key"), key);
        Files.writeString(agent.folder.resolve("crumb"), crumb);
    }

    @Test
    void besideACollectorTheKeyAndTheCrumbFollowTheFolderAndTheExporterGoesOn() throws IOException {
        agent.isCollector = true;
        leaveInFolder("1".repeat(32), "AVasUEJtEjRW");
        start();
        flushUntil(() -> processor.link().state().crumb().equals("AVasUEJtEjRW"));
        leaveInFolder("2".repeat(32), "AVasUEJtBBBB");
        flushUntil(() -> processor.link().state().crumb().equals("AVasUEJtBBBB"));
        assertEquals("2".repeat(32), processor.link().state().key());
        assertFalse(Processor.isDeliveredToEndpoint((ReadableSpan) request().startSpan()));
    }

    @Test
    void besideACollectorAnUnfitProcessKeepsSayingSo() throws Exception {
        agent.isCollector = true;
        leaveInFolder("1".repeat(32), "AVasUEJtEjRW");
        start();
        processor.reportUnfit("blind");
        agent.waitFor("(?s)(\\[blind] unfit.*){3}");
    }

    @Test
    void aProcessWhoseRecordsReachNoAgentPassesOnOnlyItsCallersTrail() {
        agent.isCollector = true;
        start();
        flushUntil(() -> agent.folder.toFile().list().length == 0);
        String parent = "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01";
        for (String sent : new String[] {"", "rojo=1", "bt=100f067aa0ba902b71.BBBBBBBBBBBBTTWAtzlw,rojo=1"}) {
            Context caller = Context.root().with(Span.wrap(Headers.read(parent, sent, "")));
            Map<String, String> headers = new HashMap<>(Map.of("tracestate", ""));
            new TrailPropagator().inject(caller.with(request().setParent(caller).startSpan()), headers, Map::put);
            assertEquals(sent, headers.get("tracestate"));
        }
    }

    @Test
    void aBacklogThatIsTooLargeForAProxyGoesInPartsAndASpanThatNeverFitsIsCounted() throws Exception {
        agent.folder = agent.folder.resolve("missing");
        agent.mostBytes = 50_000;
        start();
        agent.waitFor("unfit");
        agent.refuses = true;
        for (int i = 0; i < 40; i++) {
            request()
                    .setAttribute("padding", "x".repeat(i == 20 ? 60_000 : 4000))
                    .startSpan()
                    .setStatus(i == 20 ? StatusCode.ERROR : StatusCode.OK)
                    .end();
        }
        agent.refuses = false;
        agent.waitFor("dropped 1");
        assertEquals(39, agent.find("\\[work]").size());
    }
}
