package backtrail.internal;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.stream.Stream;

/** The folder that the agent shares with the applications. */
final class Folder {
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

    /** Makes the folder, and the socket by which the agent sees that this process lives. It need not accept. */
    static ServerSocketChannel listen(Path path) throws IOException {
        Files.createDirectories(
                path.getParent(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        try {
            withAddress(path, listener::bind);
            shareWithAgent(path);
            return listener;
        } catch (IOException error) {
            listener.close();
            Files.deleteIfExists(path);
            throw error;
        }
    }

    interface AddressUser {
        void use(UnixDomainSocketAddress address) throws IOException;
    }

    /** A socket's address has only 108 bytes, so it goes through a descriptor of the folder. */
    @SuppressWarnings("try")
    static void withAddress(Path socket, AddressUser user) throws IOException {
        try (FileChannel opened = FileChannel.open(socket.getParent());
                Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            String wanted = identify(socket.getParent());
            Path folder = descriptors
                    .filter(link -> identify(link).equals(wanted))
                    .findFirst()
                    .orElseThrow(IOException::new);
            user.use(UnixDomainSocketAddress.of(folder.resolve(socket.getFileName())));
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
}
