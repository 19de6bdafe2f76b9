package backtrail.internal;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Hands a failure to the kernel before the application goes on, since its next step may be to die. The outbox still
 * posts the same lines until the agent has answered, and the agent drops the repeats.
 */
final class Express {
    private static final int MAX_UNANSWERED = 32;
    /** The kernel connects without the agent's help, so this passes only if the agent cannot be reached. */
    private static final long CONNECT_NS = 100_000_000;

    private static final long ANSWER_NS = 2_000_000_000;

    private final AgentClient agent;
    private final Queue<Sent> unanswered = new ConcurrentLinkedQueue<>();
    /** Null until the agent has answered, and again after any trouble. */
    private volatile InetSocketAddress address;

    private record Sent(SocketChannel channel, long startNs) {
        boolean closeIfOver() {
            try {
                if (isOver()) {
                    channel.close();
                }
                return !channel.isOpen();
            } catch (IOException closing) {
                return true;
            }
        }

        private boolean isOver() {
            try {
                ByteBuffer answer = ByteBuffer.allocate(1024);
                return System.nanoTime() - startNs > ANSWER_NS || !channel.isConnected() || channel.read(answer) != 0;
            } catch (IOException broken) {
                return true;
            }
        }
    }

    Express(AgentClient agent) {
        this.agent = agent;
    }

    /** Looks the agent's name up, so that no request has to. */
    void open() throws IOException {
        InetSocketAddress found = agent.address();
        address = found.isUnresolved() ? null : found;
    }

    /** Closes the connections that are done, and returns whether there may be another. */
    boolean tidy() {
        unanswered.removeIf(Sent::closeIfOver);
        return address != null && unanswered.size() < MAX_UNANSWERED;
    }

    /** The agent gets the request only if the kernel takes all of it at once. */
    void post(byte[] body) {
        InetSocketAddress target = address;
        try {
            if (target != null) {
                write(new Sent(SocketChannel.open(), System.nanoTime()), target, body);
            }
        } catch (IOException unreachable) {
            address = null;
        }
    }

    private void write(Sent sent, InetSocketAddress target, byte[] body) throws IOException {
        try {
            sent.channel.configureBlocking(false);
            sent.channel.connect(target);
            while (!sent.channel.finishConnect()) {
                if (System.nanoTime() - sent.startNs > CONNECT_NS) {
                    throw new IOException("cannot connect at once");
                }
                LockSupport.parkNanos(100_000);
            }
            sent.channel.write(new ByteBuffer[] {
                ByteBuffer.wrap(agent.head(AgentClient.EXPORT, body.length)), ByteBuffer.wrap(body)
            });
        } finally {
            unanswered.add(sent);
        }
    }
}
