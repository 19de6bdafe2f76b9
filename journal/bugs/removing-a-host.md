# `remove-host` hid a crash from the ledger, and a hung host undid it

**Found by** a tester of the operator's tools.

**How it showed.** A host died with 20 failures that it had not reported, and was removed. The ledger then had no `unknown` stretch for it. And
when an agent hung with its links open, the command said "Removed", and the host was back in the fleet within 2 s.

**Cause.** A removal was written as a goodbye, which says that the host's last report was final. A coordinator takes an open link as newer
than the roster, however long it has been silent, and registered the host again.

**Fix.** A removal has a log entry of its own, which ends the host's account at once and not cleanly. A coordinator closes the link of a removed
host that it has not heard for 5 s. An agent that is alive dials again, and so joins again.

**Tests.** `an_operators_removal_is_no_goodbye` and `a_hung_host_that_is_removed_stays_removed_though_its_link_is_open`.

**Cost.** One more kind of entry in the fleet's log.
