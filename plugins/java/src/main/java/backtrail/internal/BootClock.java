package backtrail.internal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** CLOCK_BOOTTIME, which is the JVM's monotonic clock plus the time that the machine has been suspended. */
final class BootClock {
    private static volatile long suspendedMs;

    private BootClock() {}

    static long nowMs() {
        return System.nanoTime() / 1_000_000 + suspendedMs;
    }

    static void adjust() {
        try {
            double uptime =
                    Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ")[0]);
            // In some containers the uptime is the container's own, and so too short.
            suspendedMs = Math.max((long) (uptime * 1000) - System.nanoTime() / 1_000_000, 0);
        } catch (IOException | NumberFormatException hidden) {
            suspendedMs = 0;
        }
    }
}
