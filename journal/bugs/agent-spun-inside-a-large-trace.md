# An agent spun for 40 s on one large trace

**Found by** a tester of agents and coordinators. A review listed the last two places.

**How it showed.** A worker died, or left tasks open, inside a trace of 300,000 tasks. Its agent spun for about 40 s, and every small request from that host missed
10 s. With 140,000 visits of one trace open at once, it spun for 13 s.

**Cause.** For each open visit, the agent read the trace from its start, up to three times. Each Begin and End searched a list of its trace's open visits. Each crumb was compared with up to
4,096 others, and each search for room among the sources unpacked every pinned record.

**Fix.** A death or a sweep reads each trace once for all its visits. Visits and crumbs are looked up by ID, and the usual trace of one visit still allocates nothing.
A pin remembers the sources of the parts that it has read.

**Tests.** The five in `crates/agent/src/core/tests/scaling.rs` count steps at one size and at ten times that.

**Cost, and what is left.** A pin is 56 bytes larger. The one read of a trace is not sliced, and is made again at each sweep in which another of its visits falls due.
