package backtrail;

import backtrail.internal.Processor;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdkBuilder;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizer;
import io.opentelemetry.sdk.common.CompletableResultCode;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Takes the place of the SDK's shutdown hook. That hook stops all tracing as soon as the JVM begins to exit, while a
 * server that stops gracefully is still finishing its requests.
 */
final class Exit {
    /** As in the SDK's own hook. */
    private static final int TIMEOUT_SECONDS = 10;

    private Exit() {}

    /** Returns whether the builder would have added a hook. It has no getter for that. */
    static boolean removeStockHook(AutoConfigurationCustomizer sdk) {
        try {
            Field isWanted = sdk.getClass().getDeclaredField("registerShutdownHook");
            if (sdk instanceof AutoConfiguredOpenTelemetrySdkBuilder builder
                    && isWanted.trySetAccessible()
                    && isWanted.getBoolean(builder)) {
                builder.disableShutdownHook();
                return true;
            }
            return false;
        } catch (ReflectiveOperationException otherVersion) {
            return false;
        }
    }

    /** Adds a hook that shuts down all but the plug-in's recording. The processor is null if the SDK is disabled. */
    static void addHook(OpenTelemetrySdk sdk, Processor processor) {
        Runnable allButRecording = () -> CompletableResultCode.ofAll(List.of(
                        processor.prepareForExit(),
                        sdk.getSdkMeterProvider().shutdown(),
                        sdk.getSdkLoggerProvider().shutdown()))
                .join(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(processor == null ? sdk::close : allButRecording, "backtrail-exit"));
    }
}
