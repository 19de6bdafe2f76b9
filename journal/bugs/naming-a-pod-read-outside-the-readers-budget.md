# Naming a cause's pod read spans outside the readers' budget

**Found by** a script that has 28 readers fetch a trace of six spans of 15 MiB. The store node grew by 1,400 MiB, against 300 before pods were named.

**Cause.** Each read looked through the trace for its cause's pod before it took its share of the budget. That look, and the one for a dependency, were bounded only by the number of spans.

**Fix.** Both look only at a trace with no chunks and a seal of at most 2 MiB. A larger trace's head names neither.
