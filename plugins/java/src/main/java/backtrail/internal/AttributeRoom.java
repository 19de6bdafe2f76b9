package backtrail.internal;

import io.opentelemetry.api.common.Attributes;
import java.lang.reflect.Field;
import java.util.Optional;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;

/** The SDK adds a sampler's attributes to the span builder's own, and drops them if those are at the limit. */
final class AttributeRoom {
    private static final ClassValue<Optional<Field>> LIMIT = new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
            return Stream.of(type.getDeclaredFields())
                    .filter(field -> field.getName().equals("capacity") && field.trySetAccessible())
                    .findAny();
        }
    };

    private AttributeRoom() {}

    /** Takes the attributes that a sampler was given, which the span will go on to use. */
    static void makeForOne(Attributes attributes) {
        try {
            Field limit = LIMIT.get(attributes.getClass()).orElse(null);
            if (limit != null && limit.getLong(attributes) <= attributes.size()) {
                limit.setInt(attributes, attributes.size() + 1);
            }
        } catch (IllegalAccessException | IllegalArgumentException otherVersion) {
            Logger.getLogger("backtrail").log(Level.FINE, "cannot make room for a span's stamp", otherVersion);
        }
    }
}
