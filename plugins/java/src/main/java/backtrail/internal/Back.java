package backtrail.internal;

import java.util.List;
import java.util.regex.Pattern;

/** A response's trail. One with no crumbs stands for a missing or invalid trail. */
record Back(String crumbs, String address) {
    static final Back NONE = new Back("", "");

    private static final int HOST_LEN = 8;
    private static final Pattern LOOPBACK =
            Pattern.compile("(?i)(localhost|127\\.[\\d.]+|\\[[0:]+1]|\\[::ffff:127\\.[\\d.]+]):.*");

    /** Drops a trail that a cache has kept from an earlier call, and a stray reply from the caller's own trace. */
    static Back parse(String header, String traceId, String spanId) {
        int dot = header.indexOf('.');
        String head = dot < 0 ? header : header.substring(0, dot);
        String address = dot < 0 ? "" : header.substring(dot + 1);
        String crumbs = head.startsWith("1") ? Down.wholeCrumbs(head.substring(1)) : "";
        if (crumbs.isEmpty() || crumbs.startsWith(Down.UNKNOWN_CRUMB) && address.equals(traceId)) {
            return NONE;
        }
        String echo = head.substring(1 + crumbs.length());
        return echo.length() == Down.ECHO_LEN && !spanId.endsWith(echo) ? NONE : new Back(crumbs, address);
    }

    /** The trail without its echo and address. */
    String text() {
        return crumbs.isEmpty() ? "" : "1" + crumbs;
    }

    /** Adds the hosts that {@code served} does not name yet, while there is room. */
    void addTo(List<String> served, String own) {
        for (int i = 0; i < crumbs.length() && served.size() < Down.MAX_CRUMBS - 1; i += Down.CRUMB_LEN) {
            String crumb = crumbs.substring(i, i + Down.CRUMB_LEN);
            if (!crumb.equals(own) && !crumb.equals(Down.UNKNOWN_CRUMB) && !served.contains(crumb)) {
                served.add(crumb);
            }
        }
    }

    /** Whether the replier listens on the address that was dialled. */
    boolean isDirect(String dialled, String own) {
        if (address.isEmpty() || !address.equalsIgnoreCase(dialled)) {
            return false;
        }
        boolean isOwnHost = !own.equals(Down.UNKNOWN_CRUMB) && crumbs.regionMatches(0, own, 0, HOST_LEN);
        return isOwnHost || !LOOPBACK.matcher(dialled).matches();
    }
}
