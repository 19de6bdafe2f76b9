# Three untrue reasons

**Found by** a tester of earlier fixes, as leads from fault histories. A scripted test showed each.

| What a trace said | Cause | Fix | Test |
| --- | --- | --- | --- |
| `crashed`, "left the fleet, and took its part", with all that host's spans stored | A goodbye lists every trace in the pool, and that counted as a claim to unsent records. | A host that had sent its part is `unverified`. | `a_host_that_leaves_once_its_part_has_come_is_only_in_doubt` |
| `crashed`, "lost its pool during this request", for a dialled stock host that rebooted 3 s before it | An exported span dates the request early by the export delay. | Blame needs the late bound. A loss between the bounds is only a doubt. | `a_dialled_stock_host_is_not_said_to_have_crashed_for_a_reboot_before_the_request` |
| Every host `unreachable`, when the coordinator's own links were reset at the last call | A closed link counted as silent after 1 s. | Links that all close at once get 2 s. | `links_that_are_all_reset_at_the_last_call_are_not_blamed_on_their_hosts` |

**What the fix broke.** The second first held for every dialled host, and so kept a true `crashed` from later revisions (harsh seed 60001322). It now holds only for a stock host.

**Cost.** If all hosts really die at the last call, the seal is up to 2 s later.
