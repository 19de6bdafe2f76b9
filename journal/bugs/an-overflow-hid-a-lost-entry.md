# A ring's overflow hid the later loss of its host's open requests

**Found by** a tester of the core.

**How it showed.** A gateway's ring overflowed once, and its machine died 5 s later. The 20 requests that were open before the overflow were never stored.

**Cause.** Any visit that is open at an overflow may have lost its End, and checkpoints left such visits out.

**Fix.** Checkpoints list them, after all the others. A process's death already treats them so, as `outcome_lost`.

**Test.** `a_checkpoint_lists_the_requests_that_were_open_when_their_ring_overflowed`.

**Cost.** A request whose End was dropped is stored as `entry_lost` if its host dies within a horizon.
