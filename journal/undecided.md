# A third answer: `undecided`

## The problem

A request could only have failed or not. For a response that ends early, the records often cannot tell: a handler sees the same cancellation whether its client left or its server stopped.
52 of the 508 files in `bugs/` came from a hook's guess about that, and two pairs of tests wanted opposite answers for one input. Each fix moved a case from the lost failures to the false errors, or back.

## Options

| Option | Why not, or why |
| --- | --- |
| Go on guessing, hook by hook | It had not converged in three releases. 27 of those 52 bugs were new in 0.7.0. |
| Keep every early end as `slow` | An overload sheds slow traces first, so a server's cut would be lost just when it matters. |
| Keep every early end as `error` | Each client that leaves a stream would page someone. |
| **A label of its own, with an error's priority** | Chosen. `Class` was only a priority already, and `Category` the label. |

Hooks now write `backtrail.ended_by`, and `Ending::of` in the model is the one function that judges it.

## How the label is stored

The first plan derived the label from the rule's name, as `sampled` is. That fails twice:

- A trace of 0.7.0 with the rule `entry_lost` would read as `undecided` and be found by `class=error`, since its search row is stored. Mending that means indexing every stored trace again.
- A user's own rule that happens to be called `aborted` would change its class.

So the cause has a flag, `is_undecided`, which versions before 12 leave out. Old traces then read as they always did, and a cluster that has not been raised stores the priority as the class.

Such a trace keeps that class after the raise, which is a known issue with a test. Two ways out were worked through, and neither was built. Deriving the flag from the rule has the two faults above, and a pack of version 11 does not say which release sealed it.
Hiding the flag where 0.7.0 does not look would make a trace's class depend on the node that answers, and would change a numbered revision at the raise.

## The bound

A healthy service with many streams could fill the error lane. Each operation on a host gets 1,024 at once and one a second, and the rest take a slow trace's priority. Dropping them was rejected: a refusal is counted, and a drop in the agent would need a second ledger.
The allowance is one number for each operation, the time at which it is whole again, so an idle operation takes no memory.

## Three more endings that fired nothing

| Case | Considered | Built |
| --- | --- | --- |
| A body stalls after its first byte | Mark no response with a `Content-Length` as a stream. Every healthy download of 30 s would fire, and a stall after 30 s of progress would not be told apart. A new stamp line was out, since an agent of 0.7.0 drops a stamp that it cannot parse. | The plug-in adds a span with `backtrail.stalled`, which an older agent just keeps. |
| A plug-in with no folder is killed | A process ID in the stamp's first line (older agents refuse it), or in the resource (it changes every span). | An HTTP header. The agent counts sweeps as well as time, so its own pause is not taken for a sender's death. |
| A service has no key for trails yet | Let the coordinator take the trigger back, which needs a kind of dismissal that nothing else has yet. | The process records the signature, and the agent checks it. A request that enters at a keyless process still makes its callees entries: nothing can sign it. |
