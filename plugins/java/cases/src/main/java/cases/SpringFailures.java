package cases;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;
import reactor.core.publisher.Flux;
import reactor.netty.http.server.HttpServer;

/** The paths whose responses go wrong after their status is set, and their healthy neighbours. */
@RestController
public class SpringFailures {
    /** Like an entity with a lazy field, whose session closes in the middle of a long list. */
    public record Parcel(int number) {
        /** Jackson calls it. */
        public String getDepot() {
            if (number == 5000) {
                throw new IllegalStateException("out of parcels");
            }
            return "north";
        }
    }

    @GetMapping("/short")
    void endEarly(HttpServletResponse response) throws IOException {
        response.setContentLength(2);
        response.getOutputStream().print(".");
    }

    @GetMapping("/break")
    void breakOff(HttpServletResponse response) throws IOException {
        response.flushBuffer();
        throw new IllegalStateException("out of parcels");
    }

    @GetMapping("/stall")
    void stall(HttpServletResponse response) throws InterruptedException {
        response.setStatus(200);
        Thread.currentThread().join();
    }

    @GetMapping("/timeout")
    DeferredResult<String> timeOut() {
        return new DeferredResult<>(1L);
    }

    @GetMapping("/long-poll")
    DeferredResult<String> longPoll() {
        return new DeferredResult<>(1L, "[]");
    }

    @GetMapping("/unencodable")
    List<Parcel> unencodable() {
        return IntStream.rangeClosed(0, 5000).mapToObj(Parcel::new).toList();
    }

    @GetMapping("/cut-stream")
    ResponseBodyEmitter cutStream() throws IOException {
        ResponseBodyEmitter body = new ResponseBodyEmitter(1L);
        body.send("[");
        return body;
    }

    @GetMapping("/events")
    SseEmitter events() throws IOException {
        SseEmitter events = new SseEmitter(1L);
        events.send("tick");
        return events;
    }

    @GetMapping("/endless")
    void endless(HttpServletRequest request, HttpServletResponse response) {
        request.startAsync();
        try {
            while (true) {
                response.getOutputStream().write(new byte[10_000]);
            }
        } catch (IOException left) {
            System.out.println("left");
        }
    }

    @GetMapping("/netty")
    String startNetty() {
        HttpServer server = HttpServer.create()
                .host("127.0.0.1")
                .route(routes -> routes.get(
                                "/short",
                                (request, response) ->
                                        response.header("content-length", "2").sendString(Flux.just(".")))
                        .get(
                                "/stream",
                                (request, response) -> response.sendHeaders().neverComplete()));
        return "127.0.0.1:" + server.bindNow().port();
    }

    @GetMapping("/download")
    ResponseEntity<StreamingResponseBody> download() {
        return ResponseEntity.ok().contentLength(2).body(out -> out.write(new byte[] {'.', '.'}));
    }
}
