# Three ways for a bad rules file to do harm

**Found by** the tester of the operator's tools. A bad file should leave the last good rules in force.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A typo went unnoticed, and the agent did not start after the next reboot. | The copy of the last good rules lay beside the pool, in memory. | A second copy lies in `--host-key-dir`, or else beside the rules. The first stays, since only its folder is sure to be writable. |
| A file with only a byte order mark turned redaction off. | U+FEFF is no white space, so the file did not count as empty. Settings files had the same test. | Both skip the mark. |
| A `min_duration` that overflows killed the agent, at each start too. | `humantime` panics on such sums. The guard against that was in the crate `node`, which `rules` cannot use. `--slow-window` lacked it too. | The one guarded parser is now in `model`. |

**Tests.** `the_last_good_rules_outlast_a_reboot` and `a_lone_byte_order_mark_or_an_overflowing_duration_is_a_mistake`.
