# A Node trace was complete without its worker thread's job

**Found by** a tester of the clients, with real frameworks.

**How it showed.** A request gave a job to Piscina, and the job called another host. 10 of 10 traces were `complete` without that host.

**Cause.** No context goes with a message, so the job began a trace of its own, and the plug-in vouched for the process all the same.

**Fix.** The threads share a few flags. The process stops vouching once a request has started a worker or posted a message, and some worker has either done work with no parent or lacks the plug-in. It also stops once a request has started or messaged a child that runs Node. Its host is then `unverified`, like a stock SDK's.

**Test.** Three cases of "a process whose request gives a job" failed without the fix. Two more show that a worker which only computes, or is given its context by hand, costs nothing.

**Rejected on paper.** A gap for each `postMessage`, or a context that travels with it, would be wrong under load: a pool posts a waiting job from whichever context frees a worker. An envelope would also reach receivers that have no plug-in.

**Missed at first.** A tester of the fix ran Node through a shell, and synchronously. The plug-in now looks at the whole command, also of the synchronous functions: "a process whose request runs a command". A script that starts Node under another name is not seen.
