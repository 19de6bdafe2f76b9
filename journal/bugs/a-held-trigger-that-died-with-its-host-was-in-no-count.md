# A held trigger that died with its host and its coordinator was in no count

**Found by** reading, when dismissal was built. It needs a trace with no other host, or one whose other held trigger is dismissed.

**Cause.** A status counted a trigger only once it had fired. The ledger's unknown stretch begins at a host's last status, and such a span came up to 7 s before that.

**Fix.** A status says how many triggers of each class are held. When the pool is lost, the store takes off those that a coordinator has stored, and counts the rest as refused, with the reason `unproven`. A trigger that came after the last status lies in the unknown stretch.
A coordinator also stores a presumed error whose host is lost before it has had time to report that.

**Cost.** The count includes triggers that the coordinator dismissed after the host's last status. A tester found that it also includes those whose traces a witness stores: about 300 of 600, where one of two coordinators died too. Naming every held trigger to the store would end that, at a replicated row for a quarter of all requests. The excess is why the reason is not `origin_lost`, which pages. The traces are not named.

**Tests.** `a_lost_origins_held_triggers_are_stored_by_a_coordinator_or_counted_as_refused` and `a_lost_hosts_presumed_error_is_stored_since_nobody_else_can_count_it`.
