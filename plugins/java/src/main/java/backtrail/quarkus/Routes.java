package backtrail.quarkus;

import io.vertx.ext.web.Router;
import jakarta.enterprise.context.Dependent;
import jakarta.enterprise.event.Observes;

/** Watches the responses of a Quarkus that has its own OpenTelemetry extension. Not for applications. */
@Dependent
public final class Routes {
    void watch(@Observes Router router) {
        router.route().order(Integer.MIN_VALUE).handler(at -> {
            VertxExchange.watch(at);
            at.next();
        });
    }
}
