package backtrail.javaagent;

import static io.opentelemetry.javaagent.extension.matcher.AgentElementMatchers.hasClassesNamed;
import static io.opentelemetry.javaagent.extension.matcher.AgentElementMatchers.implementsInterface;
import static net.bytebuddy.matcher.ElementMatchers.any;
import static net.bytebuddy.matcher.ElementMatchers.named;

import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import io.opentelemetry.javaagent.extension.instrumentation.TypeTransformer;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.matcher.ElementMatcher;

/**
 * An advice on some methods of a class, or of all classes with an interface.
 *
 * @param advice a class's name in this package. Loading that class here would need the application's classes.
 */
record Hook(String type, boolean isInterface, ElementMatcher<? super MethodDescription> method, String advice)
        implements TypeInstrumentation {
    static final String PACKAGE = "backtrail.javaagent.";
    static final String HOOKS = PACKAGE + "Hooks";

    static Hook onClass(String type, ElementMatcher<? super MethodDescription> method, String advice) {
        return new Hook(type, false, method, advice);
    }

    static Hook onInterface(String type, ElementMatcher<? super MethodDescription> method, String advice) {
        return new Hook(type, true, method, advice);
    }

    @Override
    public ElementMatcher<ClassLoader> classLoaderOptimization() {
        return isInterface ? hasClassesNamed(type) : any();
    }

    @Override
    public ElementMatcher<TypeDescription> typeMatcher() {
        return isInterface ? implementsInterface(named(type)) : named(type);
    }

    @Override
    public void transform(TypeTransformer transformer) {
        transformer.applyAdviceToMethod(method, PACKAGE + advice);
    }
}
