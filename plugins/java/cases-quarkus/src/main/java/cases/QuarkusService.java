package cases;

import io.quarkus.runtime.Quarkus;
import io.quarkus.runtime.QuarkusApplication;
import io.quarkus.runtime.annotations.QuarkusMain;
import io.quarkus.vertx.http.HttpServer;
import io.smallrye.mutiny.Multi;
import io.smallrye.mutiny.Uni;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import jakarta.enterprise.event.Observes;
import jakarta.inject.Inject;
import jakarta.inject.Singleton;
import jakarta.ws.rs.GET;
import jakarta.ws.rs.Path;
import jakarta.ws.rs.Produces;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import jakarta.ws.rs.core.StreamingOutput;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Some plans are resources, and some are bare routes. */
@Singleton
@Path("/")
public class QuarkusService {
    private static final int INTERNAL_ERROR = 2;

    /** Runs once the server listens. */
    @QuarkusMain
    public static class Main implements QuarkusApplication {
        @Inject
        HttpServer server;

        @Override
        public int run(String... arguments) {
            System.out.println("listening 127.0.0.1:" + server.getPort());
            Quarkus.waitForExit();
            return 0;
        }
    }

    void route(@Observes Router router) {
        router.route("/short").handler(at -> withLength(at.response()).end("."));
        router.route("/owe").handler(at -> withLength(at.response()).write("."));
        router.route("/drop").handler(at -> at.request().connection().close());
        router.route("/reset")
                .handler(at -> at.response()
                        .setChunked(true)
                        .write(".")
                        .onComplete(sent -> at.response().reset(INTERNAL_ERROR)));
        router.route("/break-route").handler(at -> {
            at.response().setChunked(true).write(".");
            throw new IllegalStateException("out of parcels");
        });
        router.route("/copy")
                .handler(at ->
                        at.response().putHeader("backtrail-trail", "copied").end());
    }

    private static HttpServerResponse withLength(HttpServerResponse response) {
        return response.putHeader("content-length", "2");
    }

    @GET
    @Path("ok")
    public String ok() {
        return "ok";
    }

    @GET
    @Path("fail")
    public Response fail() {
        return Response.serverError().build();
    }

    @GET
    @Path("panic")
    public String panic() {
        throw new IllegalStateException("out of parcels");
    }

    @GET
    @Path("hang")
    public Uni<String> hang() {
        System.out.println("hanging");
        return Uni.createFrom().nothing();
    }

    @GET
    @Path("stream")
    @Produces(MediaType.SERVER_SENT_EVENTS)
    public Multi<Long> stream() {
        return Multi.createFrom().ticks().every(Duration.ofMillis(100));
    }

    @GET
    @Path("break-stream")
    @Produces(MediaType.TEXT_PLAIN)
    public Multi<String> brokenStream() {
        return stream().map(tick -> {
            if (tick > 0) {
                throw new IllegalStateException("out of parcels");
            }
            return ".";
        });
    }

    @GET
    @Path("endless")
    public StreamingOutput endless() {
        return body -> {
            while (true) {
                body.write(new byte[1 << 14]);
                // While the event loop lacks a core, nothing holds a writer back, and it runs out of memory.
                LockSupport.parkNanos(10_000_000);
            }
        };
    }

    @GET
    @Path("break")
    public StreamingOutput broken() {
        return body -> {
            body.write(new byte[1 << 16]);
            body.flush();
            throw new IllegalStateException("out of parcels");
        };
    }
}
