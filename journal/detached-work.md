# Python work that may belong to any request

## The problem

A callback, a late greenlet, a spawned process and a queue's job began traces of their own. When their request was flagged they were not stored, and nothing pointed to them.
A forked worker had the opposite fault: it kept its request's context, and later requests' jobs were foreign spans in that trace.

## Options

| option | outcome |
| --- | --- |
| Make the work a child of the span that started it | [Built earlier, and undone](bugs/plug-in-fixes-that-put-work-in-the-wrong-trace.md). A worker does other requests' jobs too, and a thread that takes an item from a queue may only be borrowing a connection. |
| Link the work's root to its starter | Not enough. Links are followed from the flagged trace, which is usually the request. |
| Have the agent write a receipt that names the new trace | Not built. It needs a new use of a record, and the request's page would show nothing. |
| **Link both ways, through one more span in the request's trace** | Built. The agent needs no change, and a wrong guess costs only a needless related trace. |

The span is named `related work`, and lasts no time. If the request is over it is late work, and makes a revision. The root links to that span and not to the starter, so that it can never pass for the receipt of a
message that the starter sent. One hand-over links 32 traces at most. A request that a worker serves is never linked, and neither is work after a `LifoQueue`, which urllib3 uses for connections.

## Forked children

| option | outcome |
| --- | --- |
| Drop the context at the child's first read of a pipe | Not built. A child that gets its own request's input through a pipe would leave the trace. |
| Send the writer's trace with each message | Not built. A `Queue` pickles on a thread of its own, and a wrapped item breaks `ProcessPoolExecutor`'s handling of errors. |
| **Keep 16 shared bytes for each pipe: the one trace that has written to it, or "several"** | Built. The child stays in its trace while only that trace has written, and is related afterwards. It costs a mapped page a pipe. |

A thread or task that a request started has the same fault. It leaves that trace when it takes another request's item from a queue after its own request is over, and is then related to both.

## Checked

On a real cluster a failed request brought its queued job, also one that began after the first revision, and a failed job brought its request. `plugins/python/tests/test_handoffs.py` has each kind of hand-over.

## What the first hooks broke

| fault | cause | fix |
| --- | --- | --- |
| An application that called gevent's `patch_all` first died at start-up with a `TypeError`. | gevent puts classes written in C in the module `queue`. Every test had installed the plug-in first. | Only the module's own classes are patched. |
| A task that outlived its request left the trace when it borrowed a connection from a FIFO pool. A worker that borrowed one lost its job's link. | A connection that another request had put back looked like that request's job. | A queue is a pool from the first time that a request puts back the last object taken. A weak reference tells that object from a later one at its address. |
| A queue on a `deque` with a `maxlen` kept every request's context. | Givers were forgotten only when the queue was empty. | They are forgotten when they outnumber the items. |
| A forked child's open span lost its children at a read from a pipe, as by a manager's proxy. | Any span of the forker's trace was left. | Only the forker's own span is left. |
| A pipe's end could not be pickled, and a batch with a link to no context raised. | The shared page, and a missing check. | Both are allowed for. |

## What is left

`SimpleQueue` and gevent's queues are written in C and cannot be patched, and an application's own queue or `subprocess` passes nothing. A worker that a request started keeps that request's context for a queue's jobs while the request is open:
it looks the same as the request borrowing a connection.
