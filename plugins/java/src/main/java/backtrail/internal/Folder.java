package backtrail.internal;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The folder that the agent shares with the applications. */
final class Folder {
    /** Bounds what a host's spools hold while no agent runs, since each process that exits leaves one. */
    private static final long MAX_BYTES = 256 << 20;

    private static final int SET_GROUP_ID = 1 << 10;

    private Folder() {}

    /** The file's device and inode, or nothing. */
    static String identify(Path path) {
        try {
            Map<String, Object> found = Files.readAttributes(path, "unix:dev,ino");
            return Long.toUnsignedString((Long) found.get("dev")) + ":"
                    + Long.toUnsignedString((Long) found.get("ino"));
        } catch (IOException missing) {
            return "";
        }
    }

    /** Makes the socket by which the agent sees that this process lives. It need not accept. */
    @SuppressWarnings("try")
    static ServerSocketChannel listen(Path path) throws IOException {
        ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        // A socket's address has only 108 bytes, so it goes through a descriptor of the folder.
        try (FileChannel opened = FileChannel.open(path.getParent());
                Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            String wanted = identify(path.getParent());
            Path folder = descriptors
                    .filter(link -> identify(link).equals(wanted))
                    .findFirst()
                    .orElseThrow(IOException::new);
            listener.bind(UnixDomainSocketAddress.of(folder.resolve(path.getFileName())));
            shareWithAgent(path);
            return listener;
        } catch (IOException error) {
            listener.close();
            Files.deleteIfExists(path);
            throw error;
        }
    }

    /** Opens a file to the folder's owner. A set-group-ID folder is how an operator lets in other users. */
    static void shareWithAgent(Path path) throws IOException {
        Map<String, Object> folder = Files.readAttributes(path.getParent(), "unix:mode,uid");
        boolean isShared = ((Integer) folder.get("mode") & SET_GROUP_ID) != 0;
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(isShared ? "rw-rw----" : "rw-------"));
        if (!isShared
                && Files.getAttribute(path, "unix:uid").equals(0)
                && !folder.get("uid").equals(0)) {
            Files.setAttribute(path, "unix:uid", folder.get("uid"));
        }
    }

    /** Removes the spools that were written longest ago, beyond the folder's bound. Returns whether there were any. */
    static boolean makeRoom(Path folder) throws IOException {
        Map<Path, Long> times = new HashMap<>();
        try (DirectoryStream<Path> spools = Files.newDirectoryStream(folder, "*.spool")) {
            spools.forEach(spool -> times.put(spool, spool.toFile().lastModified()));
        }
        long total = 0;
        boolean hasRemoved = false;
        for (Path spool : times.keySet().stream()
                .sorted(Comparator.comparing(times::get).reversed())
                .toList()) {
            total += Files.isRegularFile(spool, LinkOption.NOFOLLOW_LINKS) ? SpoolFile.unreadBytes(spool) : 0;
            if (total > MAX_BYTES && spool.toFile().delete()) {
                hasRemoved = true;
                Files.deleteIfExists(Path.of(spool.toString().replaceFirst("spool$", "sock")));
            }
        }
        return hasRemoved;
    }
}
