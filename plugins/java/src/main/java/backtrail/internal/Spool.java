package backtrail.internal;

import io.opentelemetry.api.trace.SpanId;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * An outlet that has each line in shared memory by the time that {@link #write} returns.
 *
 * <p>The agent knows a process by its spool's name. So a file that replaces another has the same name, and the open
 * visits go on in it.
 */
final class Spool implements Outlet {
    private final String stem;
    private final Path socket;
    /** Closing a listener would cut the agent's connection, so those whose paths were removed stay open. */
    private final List<ServerSocketChannel> listeners = new ArrayList<>();
    /** Most visits end before {@link #maintain} lists them in the file, and so cost no write. */
    private final Set<Id> unlisted = new HashSet<>();

    private final Map<Id, Integer> listed = new HashMap<>();
    private final Deque<Integer> freedSlots = new ArrayDeque<>();
    /** The entries whose response has not begun. */
    private final Set<Id> unanswered = new HashSet<>();
    /** How many open visits have found the table full. */
    private int slotless;

    private SpoolFile file;

    Spool(Path folder) throws IOException {
        stem = folder.resolve(SpanId.fromLong(ThreadLocalRandom.current().nextLong()))
                .toString();
        socket = Path.of(stem + ".sock");
        // The agent must never see a spool that has no listener yet.
        listeners.add(Folder.listen(socket));
        try {
            file = new SpoolFile(stem, null);
        } catch (IOException error) {
            listeners.get(0).close();
            Files.deleteIfExists(socket);
            throw error;
        }
    }

    @Override
    public int delayMs() {
        return 0;
    }

    @Override
    public synchronized void write(Line line) {
        if (!file.append(line)) {
            listVisits();
        }
    }

    @Override
    public synchronized void beginVisit(Id visit, boolean isEntry) {
        if (unlisted.size() + listed.size() >= SpoolFile.SLOTS) {
            slotless++;
        } else if (unlisted.add(visit) && isEntry) {
            unanswered.add(visit);
        }
    }

    @Override
    public synchronized void answerVisit(Id visit) {
        if (unanswered.remove(visit) && listed.containsKey(visit)) {
            writeSlot(visit, listed.get(visit));
        }
    }

    @Override
    public synchronized void endVisit(Id visit) {
        unanswered.remove(visit);
        if (unlisted.remove(visit)) {
            return;
        }
        Integer slot = listed.remove(visit);
        if (slot == null) {
            slotless--;
        } else {
            file.writeSlot(slot, null, false);
            freedSlots.push(slot);
        }
    }

    synchronized void countLoss() {
        file.countDrop(false);
    }

    /** Lists the open visits, and replaces what was removed or ruined. */
    synchronized void maintain() throws IOException {
        listVisits();
        file.finishLine();
        if (!socket.toFile().exists()) {
            listeners.add(Folder.listen(socket));
        }
        if (!file.isSound()) {
            SpoolFile old = file;
            file = new SpoolFile(stem, old);
            listed.forEach(this::writeSlot);
            old.close();
        }
    }

    /** Removes a spool that no agent reads. */
    synchronized void discard() throws IOException {
        Files.deleteIfExists(Path.of(stem + ".spool"));
        Files.deleteIfExists(socket);
        file.close();
    }

    private void listVisits() {
        for (Id visit : unlisted) {
            int slot = freedSlots.isEmpty() ? listed.size() : freedSlots.pop();
            listed.put(visit, slot);
            writeSlot(visit, slot);
        }
        unlisted.clear();
        file.noteListed(slotless == 0);
    }

    private void writeSlot(Id visit, int slot) {
        file.writeSlot(slot, visit, unanswered.contains(visit));
    }
}
