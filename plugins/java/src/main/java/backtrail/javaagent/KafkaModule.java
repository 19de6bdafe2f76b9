package backtrail.javaagent;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;

import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import java.util.List;
import java.util.Set;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.clients.consumer.Consumer;

/** Tells the plug-in when a Kafka consumer moves on from the messages of its last poll. */
public final class KafkaModule extends InstrumentationModule {
    private static final String CONSUMER = "org.apache.kafka.clients.consumer.Consumer";

    /** The Java agent makes it. */
    public KafkaModule() {
        super("backtrail-kafka");
    }

    @Override
    public List<String> getAdditionalHelperClassNames() {
        return List.of(Hook.HOOKS);
    }

    @Override
    public List<TypeInstrumentation> typeInstrumentations() {
        return List.of(
                Hook.onInterface(CONSUMER, named("poll").and(isPublic()), "KafkaModule$PollAdvice"),
                Hook.onInterface(CONSUMER, named("close").and(isPublic()), "KafkaModule$CloseAdvice"));
    }

    /** A slow handler may pause its consumer and poll, so as to stay in its group. */
    public static final class PollAdvice {
        private PollAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This Consumer<?, ?> consumer) {
            Set<?> paused = consumer.paused();
            if (paused.isEmpty() || !paused.containsAll(consumer.assignment())) {
                Hooks.MOVES_ON.accept(consumer);
            }
        }
    }

    /** Runs as an exception leaves a {@code try} that has the consumer as its resource. */
    public static final class CloseAdvice {
        private CloseAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This Object consumer) {
            Hooks.MOVES_ON.accept(consumer);
        }
    }
}
