# Spans "never stored", and wrong reasons, in an overload

**Seen:** `fleet-overload --hosts 120` on ten cores reported 3 and 5 "spans of a live host never stored", and 8 to 17 wrong reasons. No examples were kept, so what follows is from other runs.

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

## Two ways in which a starved agent said "no" wrongly

Both were found by reading, and each has a test that failed. An open call kept the six traces partial. A visit that no reply names has no such guard, so either could have given a false `complete`. No run has shown one.

**An ask overtook a roll call's answer.** Answers wait in one queue behind pieces, for seconds on a starved host, but an ask subscribes at once.
A pin whose records were all evicted has nothing to send, so its new subscription counted as caught up, and the queued answer left the trace out. Only the piece, further back in the queue, told of the eviction.
That fits the six: their hosts were behind, were evicting that second, and told of it later. An origin whose trace was queued at its coordinator had the same fault. An eviction is now a hit until a piece has told of it.

**A drain dated everything by its start.** It reads the ring's count of drops last, and can take seconds. A drop could so seem older than the request that it hit, and the host then vouched for that request.
The clock is now read for each batch of a ring or a spool, after the batch has been copied.

Our first guesses were the sieve, the evicted set's check for repeats, and hits that outlive a round's tickets. We found no fault in those.

## The lab's other findings in saturated storms

The runs in [storms against 0.5.0](../storms-against-0.5.0.md) kept no examples, so these are from the checker's code and one new run.

| Finding | What it is | Change |
| --- | --- | --- |
| "spans of a live host never stored" | The checker gave up at a trace's first lasting finding, as above. Spans that were really lost were lost to [late pins](../late-pins.md), and had a gap. | It reports the lasting finding, and goes on looking until the time to settle is over. |
| "refusals without cause" | Any refusal in a scenario that should fit. The ledger had counted them. | Renamed. It still fails the run. |
| "neither stored nor refused", "not stored" | A trace that had no outcome when the checker stopped, 30 s or more after the load. Most likely the backlog: the run with a million of them also had pending triggers. | A trace that reads `pending` has a finding of its own. |

The new run was `storm --hosts 60 --rps 40000 --seconds 15` on twelve crowded cores, with 120 s to settle. The player fell 10 s behind and 172,252 traces were refused. Every trigger had an outcome, the last after 36 s, and only the refusals' finding came.
So the third row's cause is inferred, and was not reproduced.
