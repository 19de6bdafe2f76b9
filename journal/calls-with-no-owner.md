# Calls with no owner, in Rust and Java

A traced client is called with no context. The callee begins a trace that no roll call can find, so some request may lack it. A tester showed 30 of 30 such traces `complete`.
Only the last option was built. The others were rejected by reasoning, and have no numbers.

| Option | Why not, or why |
| --- | --- |
| Follow the task to its spawner, as Go's overlay does | Stable Tokio has no hook for a spawn. Java would need a hook for each timer and queue, and a queue of the application's own would still escape. |
| Make the host `unverified`, as Node does for a child's job | One poller's call would put every trace of the fleet in doubt, until an operator clears the service. |
| Count a lost record | The gap would name an eviction that never happened. |
| Walk the open visits at each such call | It needs a lock or a table that Rust's visits do not have, and costs each call time in proportion to the load. |
| **Count such calls, and let each visit compare the count at its two ends** | A visit reads one counter twice. Exactly the visits that were open get one gap each. |

In Java a call is bare only if its own span has no parent. A call under a root span, such as a scheduled job's, has an owner. Doubting those too would give gaps to most requests of any service with a busy job.
A query to a database sends no trail, and does not count.

## What it cannot see

A request that has ended before its task makes the call gets no gap, since every earlier request could as well own it. Neither does a Java request whose lost work begins with a span of its own in a thread that the request did not make.
