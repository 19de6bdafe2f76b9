package backtrail.javaagent;

import io.opentelemetry.context.Context;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;

/**
 * Stands before the Java agent's {@code AsyncListener}. At a timeout that would end the request's span before the
 * application has set the status, so it is left to wait for the completion. It would also take a client that leaves for
 * an error. Not for applications.
 */
public final class PatientListener implements InvocationHandler {
    private final Context request = Context.current();
    private final Object stock;

    private PatientListener(Object stock) {
        this.stock = stock;
    }

    /** Returns any other listener as it is. */
    public static Object around(Object listener) {
        if (listener == null || !listener.getClass().getName().startsWith("io.opentelemetry.javaagent.")) {
            return listener;
        }
        Class<?> type = listener.getClass();
        return Proxy.newProxyInstance(type.getClassLoader(), type.getInterfaces(), new PatientListener(listener));
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (method.getName().equals("onTimeout")) {
            Hooks.TIMED_OUT.accept(request);
            return null;
        }
        boolean hasClientLeft = method.getName().equals("onError")
                && Hooks.NOTE_IF_LEFT.test(request, (Throwable)
                        method.getParameterTypes()[0].getMethod("getThrowable").invoke(arguments[0]));
        // Tomcat does not always complete a request after its error.
        Method told =
                hasClientLeft ? method.getDeclaringClass().getMethod("onComplete", method.getParameterTypes()) : method;
        try {
            return told.invoke(stock, arguments);
        } catch (InvocationTargetException thrown) {
            throw thrown.getCause();
        }
    }
}
