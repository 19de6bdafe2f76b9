# Enrolment, renewal, revocation and a change of authority

## The problem

Certificates expired in 4096 and could not be revoked, and the one that 2,000 hosts shared could take any host's name. A new authority cut off every node that still had the old one.
Three things bounded the design. The root's key stays offline. A handshake must not get dearer, since a whole fleet redials a restarted coordinator. And expiry must never be what stops a cluster.

## Who signs

| Option | Verdict |
| --- | --- |
| An operator, with long lifetimes and an alert | Smallest, but no host can enrol unattended. |
| Each node, with a constrained issuer of its own | Needs no protocol. But expiry then means nothing, and a handshake checks two signatures. |
| Coordinators | They face 2,000 hosts, and an issuer could sign a store node's certificate. They also keep no state in which to bind a name. |
| **Store nodes, with one issuer** | They can read every trace already, and the fleet's group orders claims to a name. A store node renews itself, so a cluster needs no valid certificate to start. |

`ca.pem` lists the issuer beside the root, and webpki tries anchors first, so a handshake still checks one signature. A request for a certificate uses the usual port under its own ALPN name.
It goes to an address that the node already dials, so there is no new port, setting or network policy.

## What expiry is for

A Kubernetes secret or a machine image may go unused for over 90 days, and is read-only. So an expired certificate still opens a renewal, and a renewed one stays in memory, unless its host enrolled.
A thief can renew too, as under any unattended scheme. What expiry gives is that a revocation at the store nodes reaches everyone within 90 days, even those who never get the list.
Renewal is daily, so that a failure shows 89 days before it does harm. A cluster that was started with its clocks 400 days on was ready in 1.1 s.

## Whose name it is

| A name is free | Verdict |
| --- | --- |
| Only when an operator says so | Strictest. But autoscalers reuse names, and each such machine would store nothing until a person came. `init --agents` gives this to the hosts that need it. |
| Whenever its host has no link | A reboot would lose it. |
| **When its host has left, been removed or expired** | Chosen. It costs a machine that is rebuilt after a crash up to five minutes. |

The first version checked names only at enrolment, and that was a hole. Whoever had the shared folder could enrol a name early, and use the certificate once a real host had the name: 5 of 5 traces were stored that way.
Coordinators now ask every 2 s which names have changed hands, and refuse the former keys: 0 of 5. A refused host asks again, and had its name back 6 s after the other had left.

## Revocation

A CRL names certificates, and each renewal makes another, so the list is of keys. It is a file in the folder. Keeping it in the store would save copying, but a restore would undo a revocation.
An open link is ended by shutting its socket down from outside. A flag in each read was the first plan, and would have left an idle link open.

## A change of authority

Trusting both, then moving, then dropping the old takes three rounds of copying to 2,000 hosts. Having the former root sign the new issuer too makes it two, each in any order. An issuer renews only its own certificates, or a stolen folder would
follow the cluster to the new authority. The root of 0.5.0 allowed no issuer beneath it. webpki ignores that limit on an anchor and OpenSSL does not, so curl and Prometheus need the new `ca.pem` first, that one time.

The profile `authority` in `checks/` does both rounds on 16 hosts, 3 coordinators and 3 store nodes, and records no fault for the judge to excuse. Seeds 1 to 3 stored about 11,000 traces each, with nothing wrong or late, and a longest wait of 6.8 s.
400 hosts that waited for one coordinator enrolled in 0.7 s, and had all joined in 0.9 s.

## What a handshake costs

The keys were assumed to be P-256, and the first test showed that rcgen's default is P-384. New keys are P-256. The table has a coordinator's whole CPU, idle work included, for each of 400 handshakes from OpenSSL.
The builds had the tests' profile, and the machine was crowded.

| Code | Keys | µs, in three runs |
| --- | --- | --- |
| Before | P-384 | 3,551, 3,681, 4,228 |
| After | P-384 | 4,047, 4,096, 4,271 |
| Before | P-256 | 1,829, 1,645, 2,010 |
| After | P-256 | 2,126, 1,943, 2,318 |

So the whole gain is the curve's. With the same keys the later build took up to 18% more, though it has other changes too. In a profile, samples in ring, rustls, webpki and this crate came to 330 in both.
The thread that shakes hands had 466 and 505, and most of the rise was on other threads.

rustls also prefers P-384 for the key exchange, which is now most of a handshake's arithmetic. X25519 was put first [after that had filled a coordinator's link threads](where-the-time-goes.md#the-second-question-do-notes-and-the-new-failover-hold).

## Not done

- **A token for OTLP off loopback.** Every plug-in asks that port for its crumb with no token, and a stock SDK drops what gets a 401. Requiring one would lose spans until every application had it. `--otlp-open` and the chart's network policy guard the port.
- **Encryption on disk.** A key beside the data protects nothing that an encrypted volume does not, so the manual calls for one.
- **New keys at renewal.** An enrolled host keeps its key, also through a change of authority, since the key holds its name.
