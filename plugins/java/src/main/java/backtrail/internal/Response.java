package backtrail.internal;

import java.util.OptionalInt;

/** What a server shows of a request's response. */
public interface Response {
    /** Whether the client has been sent something. */
    boolean hasBegun();

    /** Whether it ends before its {@code Content-Length} while its client waits. Ask only as the request ends. */
    default boolean isShort() {
        return false;
    }

    /** Its {@link Ending}, or null if nothing has befallen its connection. Ask only as the request ends. */
    default String ending() {
        return null;
    }

    /** The status as its connection failed, or 0 for none, if the server may have changed it since. */
    default OptionalInt statusAtCut() {
        return OptionalInt.empty();
    }

    /** How many bytes of its {@code Content-Length} it has yet to send. Any thread may ask. */
    default long owed() {
        return 0;
    }

    /** The status that was sent, if the server shows it and none of its own writes has failed. */
    default OptionalInt status() {
        return OptionalInt.empty();
    }

    /** Whether its client expects it to end at any moment, and then asks again. */
    default boolean isEventStream() {
        return false;
    }

    /** Replaces any trail that the handler has copied from another response. The request's own may be empty. */
    default void replaceTrail(String own) {}
}
