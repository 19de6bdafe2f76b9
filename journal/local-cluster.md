# Running 2,000 nodes from one command

`backtrail up` is both a new user's first command and the base of every test, so it has to start 2,000 agents on a machine
with 32,768 process IDs and 20,000 open files, beside other clusters, and let a script restart any node at its old address.
The options below were weighed on paper; only the chosen one was built.

## Ports

| option | why not |
| --- | --- |
| Bind port 0, note the port, close it | The port is ephemeral, so any outgoing connection can take it before the node binds it, or while the node is down. Agents alone hold 8,000 such connections with four coordinators. |
| Bind in `up` and pass the sockets down | A node's `command` could no longer start it. |
| One 127.x.y.z address a node, all on the default ports | No shortage of ports, but `localhost` links and SSH forwards stop working. |

Ports therefore come from outside the ephemeral range, in blocks of 16, each claimed by binding an abstract Unix socket. That
claim is atomic, is seen by every user, and ends with the process, which lock files are not. With 2,000 hosts `up` held 392
files. A store node's address is its identity, so those ports are saved in the folder and drawn from a separate sixth of the
range: one large cluster takes 6,000 ports in a row, and would otherwise cover the saved ports of many stopped clusters.

## Children

A `pre_exec` hook for the parent-death signal needs `unsafe` and turns `posix_spawn` into `fork`. Each node asks for the signal
itself instead, when a variable names its parent. A node restarted by hand lacks the variable, and so does not die with the
shell that started it. One `SIGCHLD` handler reaps all children, so there is no file or thread for each.

2,000 hosts, 4 coordinators and 3 store nodes were ready in 3.6, 3.7 and 4.9 s, and stopped in 1.0 to 1.2 s, with 2,223 threads
in all (release build, 32 cores shared with other work at a load average near 32).

## What went wrong

- The first stop sent SIGTERM to the demo's services, and the next `up` in that folder showed a trace flagged "the process
  died". The product was right: a request had been in flight. The services now finish their requests.
- An application that outlives `up` makes its ring again, folders and all. The sweep of abandoned folders passed those over,
  because they lacked the link that `up` writes, and ten had piled up within the hour. It now goes by name, owner and lock.
- `init` first named nodes by their place in the list. Dropping one store node from the list would have handed each later node
  its neighbour's address, which is its identity. Names now stay with addresses.
