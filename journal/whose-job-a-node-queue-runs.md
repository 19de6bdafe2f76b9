# Whose job a Node queue runs

A tester ran overlapping requests through fastq, and through a list that a timer drains. fastq starts each waiting job from the one before, so 9 of 10 calls were in the first request's trace. The timer's calls had no context. All those requests were `complete` without their callees. This is still open.

The plug-in sees the same events in three programs: a request's queued job, a poller, and late work that nobody awaits. Only the flow of a value through the application's memory tells them apart, [as in Go](go-overlay.md#whose-job-a-worker-does).
None of these options was built. Each was judged by reading.

| Option | Why not |
| --- | --- |
| Stop vouching after such a call, as for a child's job | One poller, or one call after a response, would make the host `unverified` for life. |
| A gap in every request that is open throughout the call | The slow requests, which are the ones that are stored, would overlap a poller's calls most often. |
| A gap in each request that answers in the turn in which such a call ends | Node shows no end of one callback's microtasks, so on a busy host each late call would spoil its neighbours. A request that awaits anything else first would still be missed. |
| Promise hooks, to see who settles a request's promise | They run for every promise. A promise that is resolved with another is settled by a job of the engine's, and a callback queue has no promise at all. |
| Bind the jobs in fastq | It mends one library of many, and no list of the application's own. |

A job that is bound with `context.bind` is in its own trace.
