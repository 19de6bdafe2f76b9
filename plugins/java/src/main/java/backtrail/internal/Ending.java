package backtrail.internal;

/** The facts that a hook can report about a response. They are constants, so a hook in any class loader has them. */
public final class Ending {
    /** All of it was sent, whatever has become of its connection since. */
    public static final String WHOLE = "whole";

    /** Its client was seen to leave first. */
    public static final String CLIENT = "client";

    /** Its server was seen to break it off. */
    public static final String SERVER = "server";

    /** It has ended early, and nothing shows which side ended it. */
    public static final String UNKNOWN = "unknown";

    private Ending() {}
}
