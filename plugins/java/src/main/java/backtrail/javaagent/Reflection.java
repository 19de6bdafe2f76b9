package backtrail.javaagent;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Asks servers' objects, whose types the plug-in's class loader cannot see. It must have no inner class, since modules
 * inject it into other loaders by its name.
 */
final class Reflection extends ClassValue<Map<Object, AccessibleObject>> {
    /** Each class's members that have been found. A search copies them, and every request asks for several. */
    private static final Reflection FOUND = new Reflection();

    private Reflection() {}

    @Override
    protected Map<Object, AccessibleObject> computeValue(Class<?> type) {
        return new ConcurrentHashMap<>();
    }

    static Object call(Object target, String method) throws ReflectiveOperationException {
        return method(target, method).invoke(target);
    }

    static Object call(Object target, String method, String argument) throws ReflectiveOperationException {
        return method(target, method, String.class).invoke(target, argument);
    }

    /** A public method. If its class is private to a module, it is called through a supertype. */
    static Method method(Object target, String name, Class<?>... parameters) throws NoSuchMethodException {
        Map<Object, AccessibleObject> found = FOUND.get(target.getClass());
        Object signature = List.of(name, List.of(parameters));
        if (found.get(signature) instanceof Method known) {
            return known;
        }
        Method method = findMethod(target, name, parameters);
        if (method.trySetAccessible()) {
            found.put(signature, method);
        }
        return method;
    }

    private static Method findMethod(Object target, String name, Class<?>[] parameters) throws NoSuchMethodException {
        Method own = target.getClass().getMethod(name, parameters);
        return own.trySetAccessible()
                ? own
                : supertypes(target.getClass())
                        .flatMap(type -> Stream.of(type.getMethods()))
                        .filter(each -> each.getName().equals(name)
                                && Arrays.equals(each.getParameterTypes(), parameters)
                                && each.trySetAccessible())
                        .findFirst()
                        .orElse(own);
    }

    static Object field(Object target, String name) throws ReflectiveOperationException {
        Map<Object, AccessibleObject> found = FOUND.get(target.getClass());
        if (found.get(name) instanceof Field known) {
            return known.get(target);
        }
        for (Class<?> type = target.getClass(); type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.getName().equals(name) && field.trySetAccessible()) {
                    found.put(name, field);
                    return field.get(target);
                }
            }
        }
        throw new NoSuchFieldException(name);
    }

    /** The type itself, and its classes and interfaces. */
    static Stream<Class<?>> supertypes(Class<?> type) {
        Stream<Class<?>> parents =
                Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
        return Stream.concat(Stream.of(type), parents.flatMap(Reflection::supertypes));
    }
}
