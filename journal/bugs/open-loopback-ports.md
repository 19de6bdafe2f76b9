# Another local user could read traces, and the OTLP ports opened to anyone

**Found by** a tester of the operator's tools. The manual stated both as limits.

**How it showed.** On a cluster from `up`, the user `nobody` read a trace and fired a trigger. An agent with no certificate and no token
started with `--otlp-http 0.0.0.0:4318`, though the manual said that no node leaves loopback without a certificate.

**Cause.** Loopback stood in for a credential. The OTLP intake bound its ports without the check that the other listeners have.

**Fix.** A port with neither a token nor TLS asks the kernel, by `sock_diag`, who owns the socket at the other end, and serves only its own
user and root. That covers the links between nodes too, since a store's port hands out traces. `/metrics` and `/ready` stay open. The OTLP
ports need `--otlp-open` to leave loopback, and the Kubernetes files pass it.

A token drawn by `up` was rejected, because every script that reads `cluster.json` and then calls the API would have broken. Reading
`/proc/net/tcp` was rejected, because it lists every socket for each connection. The kernel reports root as the owner of a socket that
its process has closed, so a caller could have sent a trigger and hung up; such a socket has no inode, and is refused.

A lone `--metrics-token-file` was suspected of going unchecked. It cannot be given: the flag requires `--token-file`.

**Tests.** `other_users_can_use_no_port_that_has_no_token`, which can act as another user only when it runs as root,
`a_socket_has_its_user_only_while_it_is_open` and `the_otlp_ports_leave_loopback_only_when_told_to`.

**Cost.** One netlink exchange for each plain connection. Nodes without TLS must run as one user.

**A regression.** A tester of forwarding saw `curl --interface lo` refused, even as root. The kernel was asked for a socket on no device. It is now asked for one on
the loopback device, which finds both sorts. Test: `a_socket_that_is_bound_to_the_loopback_device_has_its_user`.
