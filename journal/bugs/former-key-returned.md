# A former key got back in through a restarted coordinator

**Found by** the tester of keys and deployment. A host's name had passed to a new machine, and the old one was refused. A coordinator then restarted as the fleet's leader was killed, and the old machine's traces were stored under the name.

**Cause.** The list of names that have changed hands lived in the coordinator's memory, and an empty list refused nobody.

**The obvious fix is wrong.** A coordinator that takes no link until it has the list pins nothing while the store is down, and loses spans: see [the renewed certificate](renewed-certificate-was-forgotten.md).
Keeping the list on disk fails for a new coordinator or pod, and for a name that changed hands while the coordinator was off.

**Fix.** The coordinator takes links on trust and notes their certificates, but sends the store nothing until the fleet's leader has given it the list. Meanwhile it uses the newest copy that any store node has.
If either refuses a certificate that was taken on trust, the coordinator drops its whole state and starts again inside its process, keeping the list. That is a kill as far as agents can tell, so they offer their traces again.
Taking one link's spans and triggers back out of the core was not tried, since every part would have needed a way to forget.

**Cost.** One call before a coordinator's first write. While no store node answers at all, a former key can still fire triggers that pin traces, though nothing of it is stored.

**Test.** `a_former_key_stores_nothing_through_a_coordinator_that_restarts_while_the_store_is_down`.
