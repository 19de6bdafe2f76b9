# An unnamed host in churn

**Found by** the lab's checker, in both full-size runs with churn that were read. The tester of churn then traced it to the lab itself.

| Row | 115 s of load | 165 s of load, later code | Cause |
| --- | --- | --- | --- |
| Missing host not named | 19 | 44 | Both faults below |
| Spans of a live host never stored | 26 | 97 | Both |
| Neither stored nor refused | 109 | 293 | The first |
| Fired triggers that the ledger lacks | 84,169 | 93,160 | The first |
| Triggers refused for `pin_space` | 344,980 | 0 | Not shown: see [Pins](#pins) |

The first three rows count only traces that were checked.

## A stand-in on another machine

A lab machine started the requests whose planned gateway was its own. While that gateway was absent, the request moved to a stand-in, but still began on the same machine. That has no ring for the stand-in, so it recorded the entry visit and its
triggers into a recorder that does nothing, and told the checker that they were recorded. The examples' hosts, 1215, 1602 and 1605, are all gateways at which no fault was aimed.

**Fix.** A request starts on the machine of the host that really takes it. **Test.** `a_request_whose_gateway_is_absent_starts_on_the_machine_of_its_stand_in`.

## A call to a process that has exited

A leaver's application exits by the plan's time, and the lab ran up to 10 s behind. A call that came later was played into the same idle recorder, and counted. That fits host 848, whose visit began 0.3 s after its signal.

**Fix.** Such a call finds nobody, and its caller gives up. The player now has no recorder at all for that process.

## On one machine

Nine lab machines on loopback, with `--fault churn --phases 2,2,30 --rps 4000 --unflagged 0.05 --giant-spans 0 --seed 1 --untimed`, and 0.6.0's product throughout. Each cell is one run of about 6,400 traces, all read back.

| Run | The former lab | The mended lab |
| --- | --- | --- |
| 21 hosts, so that the joiner is a gateway | 31 with spans never stored, 206 neither stored nor refused, 379 still pending, 13 refused, and a ledger 634 short. The gaps were the full-size runs' `unverified (crashed)` with no host. | Passed |
| 20 hosts, with the first machine of hosts paused for 3 s as a host leaves | 18 hosts not named, 7 with spans never stored, 3 false `remote`s, 4 wrong reasons | 10 wrong reasons |
| The same with the third machine | 12, 21, 28 and 17 | 41 wrong reasons |
| The same with the second | 20 not named, 11 never stored, 753 untrue gaps, 3 triggers pending | 751 untrue gaps, 2 triggers pending |

What remains needs the pause. In the first example of each "wrong reason", the gap is `unanswered` and the visit never began, so the gap is true and the checker is not. The first "untrue gap" names the host that the run kills.
The checker was left as it is, and the other examples were not read.

The first guesses were all wrong: an agent that no longer read its ring, and rosters that lacked a host.

## Pins

The former lab left 475 triggers pending in the small run, and 198 refused, against 3 and none with the mended one. So the first fault makes traces that hold their pins, which may be what filled them at full size. No full-size run has been made since.
