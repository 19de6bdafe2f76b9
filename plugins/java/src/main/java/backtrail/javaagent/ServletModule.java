package backtrail.javaagent;

import static io.opentelemetry.javaagent.extension.matcher.AgentElementMatchers.hasClassesNamed;
import static io.opentelemetry.javaagent.extension.matcher.AgentElementMatchers.implementsInterface;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import backtrail.internal.Replies;
import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import io.opentelemetry.javaagent.extension.instrumentation.TypeTransformer;
import java.util.List;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.matcher.ElementMatcher;

/** Keeps a servlet that copies another response's headers from passing on that response's trail. */
public final class ServletModule extends InstrumentationModule {
    /** The Java agent makes it. */
    public ServletModule() {
        super("backtrail-servlet");
    }

    @Override
    public List<TypeInstrumentation> typeInstrumentations() {
        return List.of(
                new Hook("jakarta.servlet.http.HttpServletResponse"),
                new Hook("javax.servlet.http.HttpServletResponse"));
    }

    private record Hook(String response) implements TypeInstrumentation {
        @Override
        public ElementMatcher<ClassLoader> classLoaderOptimization() {
            return hasClassesNamed(response);
        }

        @Override
        public ElementMatcher<TypeDescription> typeMatcher() {
            return implementsInterface(named(response));
        }

        @Override
        public void transform(TypeTransformer transformer) {
            transformer.applyAdviceToMethod(
                    namedOneOf("setHeader", "addHeader").and(takesArguments(String.class, String.class)),
                    ServletModule.class.getName() + "$HeaderAdvice");
        }
    }

    /** Runs in each response. */
    public static final class HeaderAdvice {
        private HeaderAdvice() {}

        /**
         * The plug-in names its own header by the constant itself. A name that was read from a response is another
         * object.
         */
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        public static boolean isCopiedTrail(@Advice.Argument(0) String name) {
            return name != Replies.HEADER && Replies.HEADER.equalsIgnoreCase(name);
        }
    }
}
