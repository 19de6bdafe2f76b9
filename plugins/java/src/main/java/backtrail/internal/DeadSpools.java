package backtrail.internal;

import io.opentelemetry.api.trace.SpanId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds what the spools of a host's dead processes hold while no agent runs. */
final class DeadSpools {
    /** Counts the removed spools, and in its high half their failures, until a file of this process tells of them. */
    static final AtomicLong INHERITED = new AtomicLong();

    private static final long MAX_BYTES = 256 << 20;

    private DeadSpools() {}

    private record Found(Path path, long bytes, long writtenMs) {
        Path socket() {
            return Path.of(path.toString().replaceFirst("spool$", "sock"));
        }

        /** Only a socket that is missing or refuses shows a death, which is the agent's rule too. */
        boolean mayLive() {
            try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
                probe.configureBlocking(false);
                Folder.withAddress(socket(), probe::connect);
                return true;
            } catch (IOException failed) {
                return !(failed instanceof ConnectException) && !Files.notExists(socket());
            }
        }
    }

    /** Removes those that were written longest ago, beyond the bound. */
    static void makeRoom(Path folder) throws IOException {
        List<Found> spools = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder, "*.spool")) {
            for (Path path : paths) {
                if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
                    spools.add(new Found(
                            path, SpoolFile.unreadBytes(path), path.toFile().lastModified()));
                }
            }
        }
        if (spools.stream().mapToLong(Found::bytes).sum() <= MAX_BYTES) {
            return;
        }
        spools.removeIf(Found::mayLive);
        spools.sort(Comparator.comparing(Found::writtenMs).reversed());
        long total = 0;
        for (Found spool : spools) {
            total += spool.bytes();
            INHERITED.addAndGet(total > MAX_BYTES ? remove(spool) : 0);
        }
    }

    private static long remove(Found spool) {
        try (RandomAccessFile file = new RandomAccessFile(spool.path().toFile(), "r")) {
            long failures = untoldFailures(file);
            Files.deleteIfExists(spool.socket());
            // Of the processes that start together, only one succeeds here and counts the loss.
            Files.delete(spool.path());
            return failures << 32 | 1;
        } catch (IOException notRemoved) {
            return 0;
        }
    }

    /** Counts the requests that failed or died, and that no agent has read of. */
    private static int untoldFailures(RandomAccessFile file) throws IOException {
        ByteBuffer head = section(file, 0, SpoolFile.LINES_AT);
        if (head.limit() < SpoolFile.LINES_AT) {
            return 0;
        }
        int failures = head.getInt(SpoolFile.DROPPED_AT + 4) - head.getInt(SpoolFile.READ_DROPPED_AT + 4);
        Set<String> open = new HashSet<>();
        for (int slot = SpoolFile.SLOTS_AT; slot < SpoolFile.LINES_AT; slot += SpoolFile.SLOT_LEN) {
            open.add(SpanId.fromLong(head.getLong(slot + 16)));
        }
        ByteBuffer lines = section(file, SpoolFile.readOffset(file), 2 * SpoolFile.MAX_UNREAD);
        while (lines.remaining() >= Outlet.Line.PREFIX_LEN) {
            int length = lines.getInt();
            if (length < 2 || length > lines.remaining()) {
                break;
            }
            WrittenSpan span = new WrittenSpan(lines.slice(lines.position() + 2, length - 2));
            lines.position(lines.position() + length);
            String[] words = span.stamp().split(" ", 4);
            if (words.length < 4) {
                continue;
            }
            failures += List.of("entry", "cancelled").contains(words[2]) && span.hasFailed() ? 1 : 0;
            if (words[3].contains("\nend ")) {
                open.remove(words[1]);
            } else if (words[3].contains("\nbegin ")) {
                open.add(words[1]);
            }
        }
        open.remove(SpanId.getInvalid());
        return failures + open.size();
    }

    /** As much of it as the file has. */
    private static ByteBuffer section(RandomAccessFile file, long offset, int length) throws IOException {
        byte[] bytes = new byte[(int) Math.max(Math.min(file.length() - offset, length), 0)];
        file.seek(offset);
        file.readFully(bytes);
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
