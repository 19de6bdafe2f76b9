# A Go or Java process that started removed live processes' spools

**Found by** a tester of the Java and Go plug-ins.

**How it showed.** With the agent down and over 256 MiB unread on the host, a new process deleted other services' failures, and none was counted.

**Cause.** The bound is for dead processes, but nothing asked whether a spool's socket listened. A removal counted as one dropped line.

**Fix.** Only spools whose socket is missing or refuses are counted and removed. The remover reads each one back, and takes over the count of its failed entries, open visits and untold drops.

**Rejected.** A count of failures in each spool's header. The writer would have to judge every request, and the count would include what the agent had read.

**Tests.** `TestAStartRemovesOnlyDeadSpoolsAndCountsTheirFailures` in Go, and the same in Java.

**Cost.** A start that removes a spool reads it first, which is up to 36 MiB.
