package cases;

import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.glassfish.jersey.server.ResourceConfig;
import org.glassfish.jersey.servlet.ServletContainer;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.boot.web.servlet.ServletRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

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

    @GetMapping("/outlast")
    String outlast() {
        OtherServers.outlast();
        return "too late";
    }

    @GetMapping("/work-on")
    void workOn(HttpServletResponse response) throws IOException {
        response.setContentLength(1);
        OtherServers.writeOneByte(response.getOutputStream());
        OtherServers.outlast();
    }

    @GetMapping("/owe")
    void owe(HttpServletResponse response) throws IOException {
        response.setContentLength(2);
        OtherServers.writeOneByteAndWait(response.getOutputStream());
    }

    @GetMapping("/open-events")
    SseEmitter openEvents() throws IOException {
        SseEmitter events = new SseEmitter(-1L);
        events.send("tick");
        return events;
    }

    @GetMapping("/poll")
    DeferredResult<String> poll() {
        System.out.println("hanging");
        return new DeferredResult<>(-1L);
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
    void endless(HttpServletRequest request, HttpServletResponse response) throws IOException {
        request.startAsync();
        OtherServers.writeUntilLeft(response.getOutputStream());
    }

    /** Does each time what a dispatch does if it races with a failed write: no listener hears of the request's end. */
    @GetMapping("/unheard")
    void unheard(HttpServletRequest request, HttpServletResponse response) throws IOException {
        ((List<?>) new DirectFieldAccessor(request.startAsync()).getPropertyValue("listeners")).clear();
        OtherServers.writeUntilLeft(response.getOutputStream());
    }

    @Bean
    static ServletRegistrationBean<ServletContainer> jersey() {
        return new ServletRegistrationBean<>(
                new ServletContainer(new ResourceConfig(JerseyFailures.class)), "/jersey/*");
    }

    /** Unlike Spring's servlet, this one lets the exception of a failed write reach the container. */
    @Bean
    static ServletRegistrationBean<HttpServlet> unguarded() {
        return new ServletRegistrationBean<>(
                new HttpServlet() {
                    @Override
                    protected void doGet(HttpServletRequest request, HttpServletResponse response) throws IOException {
                        OtherServers.writeForEver(response.getOutputStream());
                    }
                },
                "/unguarded");
    }

    @GetMapping("/download")
    ResponseEntity<StreamingResponseBody> download() {
        return ResponseEntity.ok().contentLength(2).body(out -> out.write(new byte[] {'.', '.'}));
    }
}
