package backtrail.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;

/**
 * A request's trail, as plugins/trail-format.md specifies.
 *
 * @param text the trail without its signature
 */
record Down(String text, String crumbs, String signature) {
    /** Stands for a missing or invalid trail. */
    static final Down NONE = new Down("", "", "");

    static final String UNKNOWN_CRUMB = "AAAAAAAAAAAA";
    static final int CRUMB_LEN = 12;
    static final int MAX_CRUMBS = 8;
    static final int ECHO_LEN = 8;

    private static final int MAX_PASSED = 6;
    private static final int SIGNATURE_LEN = 8;
    /** Where the version and the span end. */
    private static final int SPAN_END = 17;

    static Down parse(String value) {
        int dot = value.indexOf('.');
        if (dot <= SPAN_END || dot > SPAN_END + 8 || value.charAt(0) != '1' || !isHex(value, 1, dot)) {
            return NONE;
        }
        String crumbs = wholeCrumbs(value.substring(dot + 1));
        int end = dot + 1 + crumbs.length();
        return crumbs.isEmpty() ? NONE : new Down(value.substring(0, end), crumbs, value.substring(end));
    }

    /** What follows the crumbs of the fleet's own calls in this trace. The key is hex, or empty while it is unknown. */
    static String sign(String key, String traceId) {
        return key.isEmpty() ? "" : Base64.getUrlEncoder().encodeToString(Arrays.copyOf(sha256(key + traceId), 6));
    }

    /** Hides the crumb's pool in the first three bytes of a new trace's ID, if the key and the pool are known. */
    static String nameEntry(String key, String traceId, String crumb) {
        if (key.isEmpty() || crumb.endsWith("AAAA")) {
            return traceId;
        }
        byte[] pool = Base64.getUrlDecoder().decode(crumb.substring(CRUMB_LEN - 4));
        byte[] mask = sha256(key + traceId.substring(16));
        for (int i = 0; i < pool.length; i++) {
            pool[i] ^= mask[i];
        }
        return HexFormat.of().formatHex(pool) + traceId.substring(6);
    }

    /** The number of a visit's nth call, which is unsigned. */
    static int callNumber(int n, long bootMs) {
        return n >= 1 << 20 ? n : 1 << 31 | (int) (bootMs / 1000 % 2048) << 20 | n;
    }

    private static byte[] sha256(String hex) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(HexFormat.of().parseHex(hex));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    boolean hasSignature(String right) {
        return !right.isEmpty() && MessageDigest.isEqual(right.getBytes(UTF_8), signature.getBytes(UTF_8));
    }

    /** What follows the crumbs if it could be a signature, or nothing. */
    String wholeSignature() {
        return signature.length() == SIGNATURE_LEN ? signature : "";
    }

    /** Whether the trail is signed for some other trace. */
    boolean isForeign(String right) {
        return !right.isEmpty() && signature.length() == SIGNATURE_LEN && !hasSignature(right);
    }

    /** The trail of a call from the visit that received this one, less its signature. */
    String next(String spanId, int number, String own) {
        return "1" + spanId + Integer.toHexString(number) + "." + own + slice(1, 2) + slice(0, 1)
                + slice(2, MAX_PASSED);
    }

    /** The response's trail for a request whose trail is signed. */
    String reply(String own, String served, String address) {
        String echo = text.substring(SPAN_END - ECHO_LEN, SPAN_END);
        return "1" + own + served + echo + (isWord(address, 128) ? "." + address : "");
    }

    /** The response's trail, or nothing, for a request whose trail is not signed for its trace. */
    String strayReply(String traceId) {
        return text.startsWith(MarkedIds.MARK, 1) ? reply(UNKNOWN_CRUMB, "", traceId) : "";
    }

    private String slice(int from, int to) {
        return crumbs.substring(Math.min(from * CRUMB_LEN, crumbs.length()), Math.min(to * CRUMB_LEN, crumbs.length()));
    }

    /** The first whole crumbs, or nothing if the text is not base64url. */
    static String wholeCrumbs(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c > 'z' || !Character.isLetterOrDigit(c) && c != '-' && c != '_') {
                return "";
            }
        }
        return text.substring(0, Math.min(text.length() / CRUMB_LEN, MAX_CRUMBS) * CRUMB_LEN);
    }

    static boolean isHex(String text, int from, int to) {
        for (int i = from; i < to; i++) {
            char c = text.charAt(i);
            if ((c < '0' || c > '9') && (c < 'a' || c > 'f')) {
                return false;
            }
        }
        return true;
    }

    /** Whether the text is 1 to so many printable ASCII characters with no space. */
    static boolean isWord(String text, int limit) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) <= ' ' || text.charAt(i) > '~') {
                return false;
            }
        }
        return !text.isEmpty() && text.length() <= limit;
    }
}
