# What `complete` may assume

*These assumptions, and roll calls narrowed to a service, were replaced in 0.4.0 by [the proof](the-proof.md), which asks every host.*

Most of the proof is mechanical. These are the places where two wishes conflicted, and which way each went. They were
settled by argument and then checked in the simulator, not by benchmark.

**A parent from outside.** A visit has a `traceparent` but no trail, and no call matches it. It is either the true
edge of the fleet, or the child of a stock OpenTelemetry SDK that still holds its spans in a 5 s batch. The first idea
was to wait only when some host has advertised an export delay. That is wrong on the first request after a deploy: no
stock SDK has exported yet, so the roll call is clean and a one-service fragment is sealed as complete. So such a trace
always waits `--export-delay` (6 s). A fleet behind a gateway that makes its own `traceparent`, and with no stock SDKs,
can set it to zero.

**Forged crumbs against unknown hosts.** A crumb that names a host outside the roster is ignored; otherwise anyone could
spoil every verdict. A crumb that names a real host *and* its real 24-bit epoch is believed, and leaves a gap if that
host has nothing. The case that decided it: a Python entry service that is still running has exported nothing, and
looks exactly like a forgery.

**Narrowing the roll call.** Among 2,000 hosts one is nearly always down, so blaming every silent host would make every
timeout `unverified`. Two things are narrowed separately:

- *Who is blamed:* the hosts registered for the call's declared service.
- *Who is asked:* the same hosts, but only when a visit of that service has borne the name out. A DNS name that differs
  from `service.name` must not hide a host from the pin.

Asking only registered hosts races with a process that has just started. So every host gets every round, with only its
own services' fingerprints, and says that its services changed before it answers. It is then asked again. An empty
round costs about 20 bytes.

**When a roll call counts.** "An answer closes edges known before it was asked" is not enough. A call that is still in
flight can be retried by a proxy after the answer. A round covers a trace only if the set of open edges, and whether
each had settled, is unchanged since it was sent. An earlier round still pins.

**Silence.** A host can answer one frame and pause before the next, so "heard from lately" does not mean "owes
nothing". Each batch ends with a one-byte ping, and a host is silent when a ping is 300 ms old and nothing has been heard
since. Before a seal with gaps, each live host in doubt is asked once more; without that, a paused host's finished visit
would be reported as `running`.

## A service that starts on a silent host

Narrowing trusts a silent host's last list of services. If it has started another since, and a proxy gives it a retry or a mirrored copy,
the only record of that copy is on the silent host. To the coordinator that run is the same, message for message, as one in which the host is dead.

| option | outcome |
| --- | --- |
| Suspect every silent host | Right, and every open edge is `unverified` whenever one host of 2,000 is down. |
| Suspect only hosts that fell silent lately | It misses the seeds: in 907443 the service began 3 s into a silence, and nothing bounds that. |
| Remember every service that a host ever ran | Agents keep them for ten horizons already. It does nothing for a new one. |
| The new process marks its trails, or records nothing until it is acknowledged | The copy's reply reaches nobody, so no mark is seen. Recording nothing loses the visit for good. |
| **Revise when the host is back** | Chosen. |

While some host misses a narrowed roll call, the coordinator notes the trace under the call's service. When a host that was silent names a
new service, that service's traces from its absence are collected again. It costs 32 bytes a note and nothing while all hosts answer. With the
revision undone, the simulator's test fails.

## Two wrong reasons from fresh seeds

- **A trigger with no origin.** After every coordinator had died, a trace came back through another host's orphaned pin. Its revision listed host-1's trigger, and said
  of host-1 that nothing showed its part in the request. An origin was named only by making the offer itself. It now counts whoever passes the trigger on (a13dac4).
- **A pause that aged a request.** A request's age is taken at its largest, from when a host was asked. A host that was paused for 6.6 s so made it seem older than a pool
  lost 5.7 s before it, and was called `crashed` although it had said `evicted`. The largest age is right for doubting `complete`, and wrong as evidence of a crash. My first
  fix used the request's smallest age, and the same seed failed again: a greeting that waited in a paused coordinator's socket made the *pool* seem 3.8 s younger. The dates now yield
  to any other reason, since `evicted` is true either way. A third run then had the
  same stale greeting and no eviction, so an agent also greets again when its first answer is slow to come.
