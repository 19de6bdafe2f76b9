package cases;

import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.api.GlobalOpenTelemetry;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.event.ContextClosedEvent;
import org.springframework.context.event.EventListener;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** A Spring Boot service that knows nothing of Backtrail. It runs under OpenTelemetry's Java agent. */
@SpringBootApplication(proxyBeanMethods = false)
@RestController
public class SpringService {
    private final CountDownLatch closing = new CountDownLatch(1);
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Plans plans = new Plans(
            GlobalOpenTelemetry.get(),
            Executors.newCachedThreadPool(),
            this::call,
            new Rpc(List.of(), List.of(), List.of()));

    /** Serves until it is killed. */
    public static void main(String[] arguments) throws IOException {
        var spring = SpringApplication.run(
                SpringService.class,
                "--server.address=127.0.0.1",
                "--server.port=0",
                "--server.http2.enabled=true",
                "--server.tomcat.max-keep-alive-requests=-1");
        Plans plans = spring.getBean(SpringService.class).plans;
        plans.rpc.listen(plans, spring.getEnvironment().getRequiredProperty("local.server.port", Integer.class));
    }

    @GetMapping("/{*plan}")
    ResponseEntity<String> run(@PathVariable("plan") String plan) {
        Plans.Answer answer = plans.run(plan.substring(1));
        return ResponseEntity.status(answer.status()).body(answer.body());
    }

    @GetMapping("/stream")
    void stream(HttpServletResponse response) throws IOException {
        response.flushBuffer();
        plans.released.acquireUninterruptibly();
    }

    @GetMapping("/inject")
    void inject(HttpServletResponse response) {
        OtherServers.inject(response::setHeader);
    }

    @GetMapping("/no-content")
    void outlastNoContent(HttpServletResponse response) throws IOException, InterruptedException {
        response.setStatus(204);
        response.flushBuffer();
        Thread.sleep(500);
    }

    @GetMapping("/drain/{*plan}")
    ResponseEntity<String> drain(@PathVariable("plan") String plan) throws InterruptedException {
        System.out.println("draining");
        closing.await();
        // Shutdown hooks run side by side. OpenTelemetry's has no name, and the plug-in's takes its place.
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().matches("Thread-0|backtrail-exit")) {
                thread.join();
            }
        }
        return run(plan);
    }

    @EventListener(ContextClosedEvent.class)
    void onClosing() {
        closing.countDown();
    }

    @GetMapping("/logged/{*plan}")
    ResponseEntity<String> logged(@PathVariable("plan") String plan) {
        System.out.println(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1")).build().headers());
        return run(plan);
    }

    @GetMapping("/relay/{address}")
    void relay(@PathVariable("address") String address, HttpServletResponse response) {
        copyHeaders(address, response::setHeader);
    }

    @GetMapping("/jdk-relay/{address}")
    String startJdkRelay(@PathVariable("address") String address) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", exchange -> {
            copyHeaders(address, exchange.getResponseHeaders()::set);
            exchange.sendResponseHeaders(200, -1);
        });
        server.createContext("/short", exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.close();
        });
        server.start();
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private void copyHeaders(String address, BiConsumer<String, String> setHeader) {
        var request =
                HttpRequest.newBuilder(URI.create("http://" + address + "/ok")).build();
        client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .join()
                .headers()
                .map()
                .forEach((name, values) -> setHeader.accept(name, values.get(0)));
    }

    private Plans.Answer call(String target) {
        try {
            var response = client.send(
                    HttpRequest.newBuilder(URI.create("http://" + target)).build(),
                    HttpResponse.BodyHandlers.ofString());
            return new Plans.Answer(response.statusCode(), response.body());
        } catch (IOException | InterruptedException failed) {
            return Plans.UNREACHABLE;
        }
    }
}
