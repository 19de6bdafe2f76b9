package backtrail;

import backtrail.internal.LateOutcomes;
import io.opentelemetry.instrumentation.api.incubator.instrumenter.InstrumenterCustomizer;
import io.opentelemetry.instrumentation.api.incubator.instrumenter.InstrumenterCustomizerProvider;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Lets the plug-in hear each instrumentation's own end of a span. Like {@link Loader}, it is compiled for Java 8. */
public final class Customizer implements InstrumenterCustomizerProvider {
    @Override
    public void customize(InstrumenterCustomizer instrumenter) {
        try {
            LateOutcomes.addTo(instrumenter);
        } catch (LinkageError misfit) {
            Logger.getLogger("backtrail").log(Level.FINE, "cannot watch an instrumentation", misfit);
        }
    }
}
