# A restored store leaves triggers pending (open)

**Found by** a tester of the operator's tools. After the whole store was restored from a backup, the 60 triggers stored since stayed
`pending` in the ledger, while their hosts had none pending.

**Cause.** What a host calls stored is pending until the store counts the commit, and that commit is gone.

**Not fixed.** Such triggers should count as lost, with a reason of their own. The reasons are a fixed array in pools, on the wire and in the
fleet's log, so a new one changes all three formats. It also needs a committed write-off, made once every shard has been read
past the host's report. That design was not built, for lack of time. When the host's pool ends, these triggers count as `merged`.

**Test.** `known_issue_a_trigger_whose_commit_was_lost_with_the_store_stays_pending`.
