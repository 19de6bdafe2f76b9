package backtrail.internal;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.TracesData;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Introduces itself and takes posts, but never empties the spool. */
final class FakeAgent implements AutoCloseable {
    final List<TracesData> posts = new CopyOnWriteArrayList<>();
    volatile Path folder;
    volatile boolean refuses;
    volatile boolean isCollector;
    volatile int mostBytes = Integer.MAX_VALUE;
    volatile String authorization;
    final AtomicInteger unauthorized = new AtomicInteger();

    private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);

    FakeAgent(Path folder) throws IOException {
        this.folder = folder;
        server.createContext("/", this::answer);
        server.start();
    }

    String endpoint() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void answer(HttpExchange exchange) throws IOException {
        byte[] request = exchange.getRequestBody().readAllBytes();
        if (authorization != null
                && !authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            unauthorized.incrementAndGet();
            exchange.sendResponseHeaders(401, -1);
            return;
        }
        if (isCollector || request.length > mostBytes) {
            exchange.sendResponseHeaders(isCollector ? 404 : 413, -1);
            return;
        }
        boolean isRefused = refuses && request.length > 0;
        if (!isRefused && request.length > 0) {
            posts.add(TracesData.parseFrom(request));
        }
        byte[] introduction = new ObjectMapper()
                .writeValueAsBytes(Map.of(
                        "crumb",
                        "AVasUEJtEjRW",
                        "rings",
                        folder.toString(),
                        "rings_id",
                        Folder.identify(folder),
                        "trail_key",
                        "7".repeat(32)));
        exchange.sendResponseHeaders(isRefused ? 503 : 200, introduction.length);
        exchange.getResponseBody().write(introduction);
        exchange.close();
    }

    ByteBuffer spool() {
        try (Stream<Path> files = Files.list(folder)) {
            Path spool = files.filter(path -> path.toString().endsWith(".spool"))
                    .findFirst()
                    .orElseThrow();
            return ByteBuffer.wrap(Files.readAllBytes(spool)).order(ByteOrder.LITTLE_ENDIAN);
        } catch (IOException none) {
            return ByteBuffer.allocate(1 << 20);
        }
    }

    /** A line for each span that was posted or spooled: its name in brackets, and its stamp. */
    String log() throws IOException {
        List<Span> spans = new ArrayList<>();
        posts.forEach(post -> post.getResourceSpansList()
                .forEach(group -> spans.addAll(group.getScopeSpans(0).getSpansList())));
        ByteBuffer lines = spool();
        for (int at = 1 << 20;
                at + 4 <= lines.limit() && at + 4 + lines.getInt(at) <= lines.limit();
                at += 4 + lines.getInt(at)) {
            spans.add(Span.parseFrom(lines.slice(at + 6, lines.getInt(at) - 2)));
        }
        StringBuilder log = new StringBuilder();
        for (Span span : spans) {
            var stamp = span.getAttributesList().stream()
                    .filter(pair -> pair.getKey().equals("backtrail.visit"))
                    .findFirst()
                    .orElseThrow();
            log.append("[" + span.getName() + "] "
                    + stamp.getValue().getStringValue().replace("\n", "; ") + "\n");
        }
        // The log shows only the count in a call's number.
        return Pattern.compile("(; (?:call \\w+ \\w+|reply \\w+) )(\\d+)")
                .matcher(log)
                .replaceAll(found -> {
                    long number = Long.parseLong(found.group(2));
                    assertTrue(number >> 31 == 1, found.group() + " has no time");
                    return found.group(1) + number % (1 << 20);
                });
    }

    List<MatchResult> find(String pattern) throws IOException {
        return Pattern.compile(pattern).matcher(log()).results().toList();
    }

    void waitFor(String pattern) throws IOException, InterruptedException {
        for (long start = System.nanoTime(); find(pattern).isEmpty(); Thread.sleep(50)) {
            assertTrue(System.nanoTime() - start < TimeUnit.MINUTES.toNanos(1), pattern + " is not in\n" + log());
            System.gc();
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
