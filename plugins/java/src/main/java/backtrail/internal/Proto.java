package backtrail.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/** A growing buffer of protobuf fields. The plug-in brings no library into the application's process. */
final class Proto {
    byte[] bytes;
    int length;

    /** The first {@code reserved} bytes are left for the caller. */
    Proto(int reserved, int capacity) {
        bytes = new byte[capacity];
        length = reserved;
    }

    Proto() {
        this(0, 256);
    }

    Proto number(int field, long value) {
        return varint(field << 3).varint(value);
    }

    Proto fixed32(int field, int value) {
        return varint(field << 3 | 5).littleEndian(value, 4);
    }

    Proto fixed64(int field, long value) {
        return varint(field << 3 | 1).littleEndian(value, 8);
    }

    Proto text(int field, String text) {
        return bytes(field, text == null ? new byte[0] : text.getBytes(UTF_8));
    }

    Proto id(int field, String hex) {
        varint(field << 3 | 2).varint(hex.length() / 2).reserve(hex.length());
        for (int i = 0; i + 1 < hex.length(); i += 2) {
            bytes[length++] =
                    (byte) (HexFormat.fromHexDigit(hex.charAt(i)) << 4 | HexFormat.fromHexDigit(hex.charAt(i + 1)));
        }
        return this;
    }

    Proto bytes(int field, byte[] content) {
        return varint(field << 3 | 2).varint(content.length).raw(content);
    }

    Proto raw(byte[] content) {
        reserve(content.length);
        System.arraycopy(content, 0, bytes, length, content.length);
        length += content.length;
        return this;
    }

    /** Begins a nested message, with one byte for its length. Returns where the content starts. */
    int open(int field) {
        return varint(field << 3 | 2).varint(0).length;
    }

    /** Fills in the length of the message that starts there. */
    Proto close(int start) {
        int size = length - start;
        int more = (31 - Integer.numberOfLeadingZeros(size | 1)) / 7;
        if (more > 0) {
            reserve(more);
            System.arraycopy(bytes, start, bytes, start + more, size);
        }
        length = start - 1;
        varint(size).length += size;
        return this;
    }

    byte[] copyFrom(int start) {
        return Arrays.copyOfRange(bytes, start, length);
    }

    private Proto littleEndian(long value, int count) {
        reserve(count);
        for (int i = 0; i < count; i++) {
            bytes[length++] = (byte) (value >>> 8 * i);
        }
        return this;
    }

    private Proto varint(long value) {
        reserve(10);
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            bytes[length++] = (byte) (rest | 0x80);
        }
        bytes[length++] = (byte) rest;
        return this;
    }

    private void reserve(int more) {
        if (more > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + more));
        }
    }
}
