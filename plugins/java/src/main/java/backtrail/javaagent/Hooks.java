package backtrail.javaagent;

import backtrail.internal.TrailPropagator;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.context.Context;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The plug-in's functions, as the Java agent injects them into the application's class loader. Not for applications.
 *
 * <p>They do nothing if the plug-in's propagator is not in use. The agent has then been told so.
 */
public final class Hooks {
    private static final Map<?, ?> BY_NAME = ask();

    public static final BiFunction<Context, Boolean, String> RESPOND = named("respond", (request, isSent) -> "");
    public static final Consumer<Context> RESTORE = named("restore", request -> {});
    public static final BiFunction<Context, String, String> TAKE_BACK = named("takeBack", (request, state) -> state);
    public static final BiConsumer<Context, String> REPLIED = named("replied", (call, trail) -> {});
    public static final BiConsumer<Context, String> FAIL = named("fail", (request, message) -> {});
    public static final Consumer<Context> TIMED_OUT = named("timedOut", request -> {});
    public static final BiConsumer<Context, Throwable> CAUGHT = named("caught", (request, thrown) -> {});
    public static final BiPredicate<Context, Throwable> NOTE_IF_LEFT = named("noteIfLeft", (request, thrown) -> false);
    public static final Consumer<Object> MOVES_ON = named("movesOn", consumer -> {});
    public static final Consumer<Object> LOOP_SIGNALS = named("loopSignals", value -> {});
    public static final BiConsumer<Context, IntSupplier> ASK_AT_END = named("askAtEnd", (request, status) -> {});
    public static final BiConsumer<Context, String> ENDED = named("ended", (request, ending) -> {});
    public static final BiConsumer<Context, LongSupplier> OWES = named("owes", (request, bytes) -> {});
    public static final Function<Context, Runnable> HOLD = named("hold", request -> () -> {});
    public static final Consumer<Context> LACKS_SPANS = named("lacksSpans", request -> {});
    public static final Consumer<Context> DROPPED = named("dropped", request -> {});
    public static final Consumer<Context> IS_OVER = named("isOver", request -> {});

    private Hooks() {}

    /** For an advice, which can have no lambda. */
    public static void noteOwed(long bytes) {
        OWES.accept(Context.current(), () -> bytes);
    }

    private static Map<?, ?> ask() {
        Object[] asking = {TrailPropagator.ASKS_FOR_HOOKS, Map.of()};
        GlobalOpenTelemetry.getPropagators()
                .getTextMapPropagator()
                .inject(Context.root(), asking, (carrier, key, value) -> {});
        return (Map<?, ?>) asking[1];
    }

    @SuppressWarnings("unchecked")
    private static <T> T named(String name, T nothing) {
        return BY_NAME.containsKey(name) ? (T) BY_NAME.get(name) : nothing;
    }
}
