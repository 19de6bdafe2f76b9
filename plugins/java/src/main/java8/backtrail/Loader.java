package backtrail;

import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizer;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizerProvider;
import io.opentelemetry.sdk.autoconfigure.spi.internal.AutoConfigureListener;
import java.util.logging.Logger;

/**
 * Loads the plug-in, or leaves the stock SDK as it is on a JVM that is too old.
 *
 * <p>This class is compiled for Java 8. A provider that cannot be loaded stops the whole Java agent, and then nothing
 * tells Backtrail that the process exists.
 */
public final class Loader implements AutoConfigurationCustomizerProvider, AutoConfigureListener {
    private AutoConfiguration plugin;

    /** The plug-in comes last, so that it wraps whatever sampler and ID generator the others have set. */
    @Override
    public int order() {
        return Integer.MAX_VALUE;
    }

    @Override
    public void customize(AutoConfigurationCustomizer sdk) {
        try {
            plugin = new AutoConfiguration();
            plugin.customize(sdk);
        } catch (UnsupportedClassVersionError tooOld) {
            Logger.getLogger("backtrail").warning("Backtrail cannot prove traces complete: its plug-in needs Java 17");
        }
    }

    @Override
    public void afterAutoConfigure(OpenTelemetrySdk sdk) {
        if (plugin != null) {
            plugin.onBuilt(sdk);
        }
    }
}
