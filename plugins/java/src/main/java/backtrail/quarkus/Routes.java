package backtrail.quarkus;

import jakarta.enterprise.context.Dependent;
import jakarta.enterprise.event.Observes;
import jakarta.enterprise.event.Startup;
import jakarta.enterprise.inject.Any;
import jakarta.enterprise.inject.Instance;

/**
 * Watches the responses of a Quarkus that has its own OpenTelemetry extension. Not for applications.
 *
 * <p>It names no class of Vert.x's, since a Quarkus that lacks one could not start.
 */
@Dependent
public final class Routes {
    void watch(@Observes Startup startup, @Any Instance<Object> beans) {
        try {
            beans.select(Class.forName("io.vertx.ext.web.Router")).forEach(router -> VertxExchange.watchAll(router));
        } catch (ClassNotFoundException absent) {
            // This program serves no HTTP through Vert.x.
        }
    }
}
