# An heir overlooked a host that had just been removed

**Found by** a tester of the core, on 0.6.0.

**Symptom.** A host took late work and died. 100 s later it was removed, just as a coordinator restarted. That coordinator's 14 of 60 traces stayed `complete`.

**Cause.** An heir trusts a sealer that outlived a watch, except for the hosts that the store lists as away. A removed host was no longer listed.

**Fix.** It stays listed for as long as seals are inherited.

**Test.** `an_heir_is_told_since_when_a_removed_host_was_away`.
