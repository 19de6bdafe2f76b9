# A host that was away for over five minutes was never collected after a coordinator's restart

**Found by** a tester of the core. Five traces were stored with a callee `unreachable`. After 315 s the coordinators were restarted in turn, and the agent came back with
its pool. No revision followed.

**Cause.** The list of traces to judge again is in the sealer's memory, and an heir rebuilt it from the last five minutes' seals.

**Fix.** The roster dates an expired host's silence. When that host is back, the heir reads the dead coordinators' seals from the first hour of it, ten minutes at a time, and judges
again those that wait for a host.

**Test.** `a_host_that_returns_after_it_has_expired_is_collected_though_the_coordinator_was_replaced`.

**Not chosen.** Reading back that far at every succession would judge a week's traces again for each restart, while a dead host is listed.

The limit of one hour [was lifted later](running-after-a-reboot.md).

**A removed host** was in no succession, so its return brought nothing after a restart of the coordinators. Listing every removed host would put a week of an autoscaled fleet in each answer to the heir. Instead the store gives a new succession
when such a host returns after over five minutes. Tests: `an_heir_is_told_of_a_removed_host_that_returns` and `a_removed_host_that_returns_gives_its_piece_though_the_coordinators_have_restarted`.
