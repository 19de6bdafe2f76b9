package backtrail.internal;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OldJavaTest {
    @Test
    void aJvmThatIsTooOldKeepsTheStockSdk() {
        Map<String, String> settings = Map.of(
                "otel.traces.exporter",
                "none",
                "otel.metrics.exporter",
                "none",
                "otel.logs.exporter",
                "none",
                "otel.traces.sampler",
                "always_on");
        try (OpenTelemetrySdk sdk = AutoConfiguredOpenTelemetrySdk.builder()
                .setServiceClassLoader(new Java8())
                .addPropertiesCustomizer(config -> settings)
                .disableShutdownHook()
                .build()
                .getOpenTelemetrySdk()) {
            assertEquals(
                    "AlwaysOnSampler", sdk.getSdkTracerProvider().getSampler().getDescription());
        }
    }

    /** Refuses the plug-in's classes that Java 8 would refuse. */
    private static final class Java8 extends ClassLoader {
        private static final int MAJOR_VERSION = 52;

        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("backtrail.") || findLoadedClass(name) != null) {
                return super.loadClass(name, resolve);
            }
            try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
                byte[] bytes = file.readAllBytes();
                if (ByteBuffer.wrap(bytes).getShort(6) > MAJOR_VERSION) {
                    throw new UnsupportedClassVersionError(name);
                }
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException unreadable) {
                throw new ClassNotFoundException(name, unreadable);
            }
        }
    }
}
