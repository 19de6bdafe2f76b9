# Spans "never stored", and wrong reasons, in an overload (open)

**Seen:** `fleet-overload --hosts 120` on ten cores reported 3 and 5 "spans of a live host never stored", and 8 to 17 wrong reasons. No examples were kept, so what follows is from other runs. Nothing has been changed.

## Reproducing it

The player must keep its pace while the nodes starve. All four runs had seed 1816594931, and none reported a false `complete`.

| Run | Result |
| --- | --- |
| The same command | Neither finding. The player left out 24% of the load, and nothing was refused. |
| Everything on six cores, stopped during the read-back | Neither. The player left out more. |
| 90 s, the nodes on seven cores and the lab on twenty, `--check-seconds 30` | Void. Four store nodes grew to 6 to 9 GB each during the read-back, and the shared machine ran out of memory and killed them. That was [probably reads of priors](../the-store-in-an-overload.md#the-memory). |
| `--hosts 60 --coordinators 3 --stores 3 --seconds 60 --threads 3 --check-seconds 15`, the nodes on three cores until the load's end and then on ten | Both, with no ring overflow. 24% of the traces were read back. |

For the last run the checker was patched to log each look, and to look again for up to 120 s at any trace that lacked spans.

## The spans

Thirty traces lacked a live host's spans at the first look. None was `complete`, and each had a gap for that host: 27 `unreachable` and 3 `running`.
All thirty then got a revision with an `evicted` gap for that host, 14 to 34 s after the load. We did not count that revision's spans, but take them to be lost: pins took up to 26 s, against the 2 s of promise 2, and the busiest pools held 35 s.

The checker accepts `evicted`, but would have reported all thirty. `Audit::examine` does not look again at a trace that has a lasting finding, and each had one: an "untrue gap", since the lab counts a starved agent as unharmed. Seven were also past its 30 s for settling.

## The reasons

| Count | The gap for the host whose visit had ended and was missing | Judgement |
| --- | --- | --- |
| 32 | `running`, "had yet to send its visit" | docs/promises.md allows `running` for records on their way. The checker does not. |
| 4 | `running`, "recorded more as the trace was being sealed", and `unanswered` | The same, though the second gap misleads. |
| 3 | Only the shared `unverified (crashed)` gap, beside an `unanswered` with no host | Wrong, unexplained |
| 1 | `unanswered` | Wrong, unexplained |
| 2 | None, beside an `unanswered` with no host ("missing host not named") | Wrong, unexplained |

The last six were first revisions, none `complete`, and their latest revisions had the spans or an `evicted` gap. Their visits ran 21 to 22 s into the load, on two hosts that other traces of that time list as `evicted`.

**Not ruled out:** those hosts may have said "no" to a roll call for records that they had evicted or not yet drained, without telling of a loss. An open call kept these six partial. A visit that no call points to, such as a mirrored one, would have no such guard, and its trace could be called `complete`.
