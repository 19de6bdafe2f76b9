# One store node counted as two

**What happened.** A store pod came back on a stopped peer's IP while DNS was 5 s out of date. The nodes that dialled the peer's
name reached that pod, and kept the connection for good, because only a failed poll made them dial again. The pod answered its own
appends as the peer, acknowledged 20 traces with one disk, and lost them with that disk. After a full restart with the names
crossed, each node found another process at its own address and exited.

**Cause.** The greeting had only the version and the cluster key, and TLS proves only the role. A status does name its node, but one
with another address was accepted, since `--peers` and `--stores` may hold aliases.

**Options.**

| Option | Verdict |
| --- | --- |
| Check the address in each status | It covers only the control connection. Each pack has its own connection, dialled at another moment. |
| Put the addressee in every call | It costs bytes on each call, and leaves the wrong connection open. |
| Forbid aliases | `localhost:7430` for `127.0.0.1:7430`, and a Service's name, work today. |
| The called node gives its address after the greeting | Chosen. It costs no round trip, and nothing on a call. |

An address from the settings may be an alias until a layout, a status or a Raft membership shows that a node advertises it. From then
on its wrong connections are closed and its status is forgotten (`addressee.rs`). A wrong node counts as a refused connection, so the
missing node loses its vote after 2 s, as if it were stopped.

**What remains.** A name that no layout lists cannot be told from an alias. That matters only to a node whose disk is from before the
named node joined, and only while the name is wrong.
