package backtrail.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.opentelemetry.api.trace.StatusCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A span that is read back from a spool, as far as it shows whether an entry has failed. */
final class WrittenSpan {
    private static final Field MISSING = new Field(0, 0, ByteBuffer.allocate(0));

    private final Map<String, String> words = new HashMap<>();
    private StatusCode status = StatusCode.UNSET;
    private boolean hasException;

    private record Field(long number, long integer, ByteBuffer bytes) {
        Field inner(int wanted) {
            return fields(bytes).stream()
                    .filter(field -> field.number == wanted)
                    .findFirst()
                    .orElse(MISSING);
        }

        String text() {
            return UTF_8.decode(bytes.duplicate()).toString();
        }
    }

    WrittenSpan(ByteBuffer span) {
        for (Field field : fields(span)) {
            if (field.number == 9) {
                words.put(field.inner(1).text(), word(field.inner(2)));
            } else if (field.number == 11) {
                hasException |= field.inner(2).text().equals("exception");
            } else if (field.number == 15) {
                status = Map.of(1L, StatusCode.OK, 2L, StatusCode.ERROR).getOrDefault(field.inner(3).integer, status);
            }
        }
    }

    /** In lower case. */
    String stamp() {
        return words.getOrDefault(Otlp.STAMP.getKey(), "");
    }

    boolean hasFailed() {
        return Failure.hasFailed(words, status, hasException);
    }

    private static String word(Field value) {
        if (value.inner(3) != MISSING) {
            return Long.toString(value.inner(3).integer);
        }
        return value.inner(2).integer == 1 ? "true" : value.inner(1).text().toLowerCase(Locale.ROOT);
    }

    /** Stops at the first that is cut short. */
    private static List<Field> fields(ByteBuffer message) {
        List<Field> found = new ArrayList<>();
        for (ByteBuffer rest = message.duplicate(); rest.hasRemaining(); ) {
            long tag = varint(rest);
            long integer = (tag & 7) == 0 ? varint(rest) : 0;
            long length = switch ((int) tag & 7) {
                case 1 -> 8;
                case 2 -> varint(rest);
                case 5 -> 4;
                default -> 0;
            };
            if (length < 0 || length > rest.remaining()) {
                break;
            }
            found.add(new Field(tag >>> 3, integer, rest.slice(rest.position(), (int) length)));
            rest.position(rest.position() + (int) length);
        }
        return found;
    }

    private static long varint(ByteBuffer rest) {
        long value = 0;
        byte last = -1;
        for (int shift = 0; last < 0 && rest.hasRemaining(); shift += 7) {
            last = rest.get();
            value |= (last & 0x7fL) << shift;
        }
        return value;
    }
}
