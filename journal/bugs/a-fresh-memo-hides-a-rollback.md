# A fresh memo hides a rollback

**Found by** the tester of the operator's tools. The store's folders were put back and the only coordinator's key was revoked. A new host linked and restarted before the old hosts returned. 40 of 40 acknowledged traces read `unknown`, though the ledger counted them as lost.
Once, a rollback past a restore did the same with no new host.

**Cause.** Any trusted memo silences the untrusted ones, even if it was signed after the rollback. An untrusted memo's list of former clusters counts for nothing.

**What was rejected.** Always heeding untrusted memos would let any one host cause a doubt at each start of a coordinator.

A MAC on each commit, made by its shard's leader, needs the secret on every node. Only the layout reaches them all, and memos carry that to the hosts. A store node's signature would be lost with that node's key.

**Fix.** The fleet's leader puts one MAC on a memo's cluster, commits and former clusters. Its secret is drawn before the cluster is named, and lies in the fleet's log, so backups and old folders have it.
A coordinator that cannot trust a memo's signer asks for the MAC again, and compares.

**Cost.** One call for each memo, at most eight a second for each coordinator, and 32 bytes. Once the version is raised, a memo with no MAC dies with its signer's key: one from before the raise, or one for which the leader took over 250 ms. A stolen store folder can cause needless doubts.

**A wrong turn.** The fix first deleted the former rule, by which untrusted memos count once if no trusted one comes. A store that is not yet raised, or that goes back to before its raise, has no secret, so it then heeded no revoked signer at all. The former rule stays for those stores.

**Tests.** `a_revoked_signers_memo_shows_a_rollback_before_the_cluster_version_is_raised`, `a_fresh_memo_does_not_silence_the_witnesses_of_a_rollback` and `a_memo_that_a_host_has_altered_shows_nothing`.
