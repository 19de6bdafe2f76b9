# A stalled coordinator was offered its whole queue again

Overloads in the lab had late pins, late errors, and twice as many offers as triggers. The simulator had shown none of it: its oracle excuses a slow coordinator's deadlines, and its overload test had no export wait.
With the wait on and the times read directly, one coordinator collapsed. Pins took up to 57 s.

**The cause.** A coordinator that is 700 ms behind counts as silent. With no other coordinator live, an agent forgot each offer, and made them all again at the next frame. That silenced the coordinator again.
One queued error was offered over ten times in 20 s. An agent now keeps an offer to a silent coordinator until another can take the trace.

| one coordinator, 8 s of load, errors stored after 32 s | before | after |
| --- | --- | --- |
| 255 traces/s, 1 ms a message: stored; of them late; their slowest pin | 300; 298; 7.0 s | 832; 0; 4.4 s |
| 680 traces/s, 0.25 ms a message, pools of 6 MiB | 815; 163; 4.3 s | 2,197; 0; 4.7 s |
| 130 traces/s, 1 ms a message | 415; 0; 2.0 s | The same |

The lab was not run again. Where one coordinator is silent and another is live, the queue still moves.

## Still open

- **Late pins.** My reading is that offers wait behind the pieces of traces that began before the limit fell from its resting 256 MB. No fix was tried.
- **A gap for a first export that stays.** Its revisit gives way to an overload, and is dropped after 45 s, when busy hosts can no longer vouch for the time. Such revisits cost a read, a pull and a seal each. A ruling could lift the gap cheaply, and is not built.
- **17 `evicted` gaps that the lab called untrue** were not reproduced. In an overload its checker excuses only a full ring, so a pool that really evicted would look the same.

## Found on the way

- **A false `complete` with `--all-calls-direct`.** A closed trace's seal names the next round, which only watches it. If the seal lost its race, the trace was judged again on that round's tally, though no host had been asked about it.
  That lifted the winner's doubt of a silent host. The collection now forgets that round once the seal is made.
- **A dead host stayed short of pins** until its link closed, so traces that named it skipped their wait (seed 100841). A silent host's word no longer counts.
- **Two of the three tests of lent parts passed with their rule taken out.** Five rules now each have a test that fails without it.
- With `--all-calls-direct`, a closed trace stayed `complete` when its own host's goodbye told of a drop during the watch. Lending was not the cause: `Host::lost_at` knew only the drops that answers had told of, so the trace was judged again with no roll call. It now reads the goodbye too.
