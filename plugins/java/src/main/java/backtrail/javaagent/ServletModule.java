package backtrail.javaagent;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import backtrail.internal.Replies;
import io.opentelemetry.context.Context;
import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.implementation.bytecode.assign.Assigner;

/** Follows a servlet's response to its true end, and keeps it from passing on another response's trail. */
public final class ServletModule extends InstrumentationModule {
    /** The Java agent makes it. */
    public ServletModule() {
        super("backtrail-servlet");
    }

    @Override
    public List<String> getAdditionalHelperClassNames() {
        return List.of(Hook.HOOKS, Hook.PACKAGE + "PatientListener");
    }

    @Override
    public List<TypeInstrumentation> typeInstrumentations() {
        Hook spring = Hook.onClass(
                "org.springframework.web.servlet.DispatcherServlet",
                named("processHandlerException").and(takesArgument(3, Exception.class)),
                "ServletModule$ExceptionAdvice");
        Hook tomcat = Hook.onClass("org.apache.coyote.Request", named("recycle"), "ServletModule$RecycleAdvice");
        return Stream.concat(
                        Stream.of(spring, tomcat),
                        Stream.of("jakarta.servlet.", "javax.servlet.").flatMap(ServletModule::hooksIn))
                .toList();
    }

    private static Stream<TypeInstrumentation> hooksIn(String api) {
        return Stream.of(
                Hook.onInterface(
                        api + "http.HttpServletResponse",
                        namedOneOf("setHeader", "addHeader").and(takesArguments(String.class, String.class)),
                        "ServletModule$HeaderAdvice"),
                Hook.onInterface(
                        api + "http.HttpServletResponse",
                        namedOneOf("setHeader", "addHeader").and(takesArguments(String.class, String.class)),
                        "ServletModule$StateAdvice"),
                Hook.onInterface(
                        api + "AsyncContext",
                        named("addListener").and(takesArgument(0, named(api + "AsyncListener"))),
                        "ServletModule$ListenerAdvice"));
    }

    /** Runs where Spring turns a handler's exception into a status, or drops it if the response has begun. */
    public static final class ExceptionAdvice {
        private ExceptionAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.Argument(3) Exception thrown) {
            Hooks.CAUGHT.accept(Context.current(), thrown);
        }
    }

    /** Runs once Tomcat is done with a request, which has its context as an attribute. */
    public static final class RecycleAdvice {
        private RecycleAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.FieldValue("attributes") Map<String, Object> attributes) {
            for (Object value : attributes.values()) {
                if (value instanceof Context request) {
                    Hooks.IS_OVER.accept(request);
                }
            }
        }
    }

    /** Runs in each asynchronous request. */
    public static final class ListenerAdvice {
        private ListenerAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        @Advice.AssignReturned.ToArguments(
                @Advice.AssignReturned.ToArguments.ToArgument(value = 0, typing = Assigner.Typing.DYNAMIC))
        public static Object onEnter(@Advice.Argument(0) Object listener) {
            return PatientListener.around(listener);
        }
    }

    /** Runs for each header, since a filter may inject into its response. */
    public static final class StateAdvice {
        private StateAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        @Advice.AssignReturned.ToArguments(@Advice.AssignReturned.ToArguments.ToArgument(1))
        public static String onEnter(@Advice.Argument(0) String name, @Advice.Argument(1) String value) {
            return value != null && "tracestate".equalsIgnoreCase(name)
                    ? Hooks.TAKE_BACK.apply(Context.current(), value)
                    : value;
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
