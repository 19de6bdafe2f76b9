# Deleting notes

## The problem

[Notes](notes.md) let a roll call name a trace only to the hosts that had recorded it. At 2,000 hosts they saved four fifths of what a coordinator sends.
But they were off by default, they gave a wrong answer (W2: a `complete` without a visit that had run for over five minutes), and every storm at full size that [served all traces by them](notes-for-every-trace.md) collapsed.
They also ran through `Rounds::catch_up`, `take_answer`, the heir and the agent's answers, which is the code that had to change for late hosts.

**The last commit with notes is f6b8e1ed.** A fleet of [10,000 hosts](ten-thousand-hosts.md) would need something like them again.

## Options

| option | verdict |
| --- | --- |
| Keep them, off | Rejected. Each change to answers and rounds would need a second proof for a mode that nobody should turn on. |
| **Delete them, and keep the wire's fields** | Kept. Nothing changes with default settings. |

## Beside 0.8.0

The first guess was that a coordinator of 0.8.0 narrows no round for a host that sends no notes. Its source says otherwise: `narrow` asks for a host's history only where a trace's ID came from outside.
For any other trace it takes the lack of a note for a "no". An agent that only ignored `Follow` would therefore give a false `complete`.

| case | what happens |
| --- | --- |
| A coordinator of 0.8.0 asks a new agent for notes, or recalls them as an heir | The agent answers it as if it had just dropped records, so every trace has a doubt for that host. Ending the link instead would also have been true, but would have stopped that host's traces from being stored. |
| A new coordinator is heir to one that took notes | The seals carry `Watch::BY_NOTES`. The heir judges those traces again, and sends them to every host, whatever its cursor says. |
| An agent of 0.8.0 beside a new coordinator | It is never asked for notes. Its goodbye's `was_followed` is still heeded. |
| `--notes`, or `notes` in a file | The coordinator does not start, and names the setting. |

The tests are `a_coordinator_that_asks_for_notes_is_made_to_doubt_the_host` and `a_trace_that_a_coordinator_of_0_8_0_watched_by_notes_is_sent_to_every_host`.

Half of the simulator's seeds ran with notes. Without them, `--slow` seed 15 showed the needless gap for a first export (G2), as it does on f6b8e1ed with `--notes false`.

## What stays

A trace's slot is still 14 bits of its keyed hash, which only notes needed. Fingerprints are cut from that hash, so changing it would break a rolling upgrade.
