package backtrail.internal;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.channels.ClosedChannelException;
import org.junit.jupiter.api.Test;

class OutcomesTest {
    @Test
    void aCalleeThatRefusesIsNoClientThatHasLeft() {
        assertTrue(Outcomes.mayClientHaveLeft(new IOException(new ClosedChannelException())));
        assertFalse(Outcomes.mayClientHaveLeft(new ConnectException().initCause(new ClosedChannelException())));
    }
}
