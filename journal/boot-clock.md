# One clock for a host

**Problem.** A request's age decides whether another host's loss counts against it. A record can wait in a ring for as long as
the agent is down, so its arrival does not give its age, and its only stamp was the wall clock's. 0.3.0 watched for steps back
and added them to ages. That took three words in the pool and one in the ring, missed a step back that followed a step
forward, and did nothing about a clock that made records look old.

We ran an application whose wall clock was a day behind its agent's (libfaketime), 6 s after an unrelated host had lost its
pool. The calls went through a proxy, so the roll was called.

| version | true clock | a day behind |
| --- | --- | --- |
| 0.3.0 | 20 of 20 complete | 0 of 20; the unrelated host is `unverified` |
| Boot clock | 20 of 20 | 20 of 20 |

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Date a batch by the ring's previous drain | No change of format, but a request made just before the agent returns looks as old as the whole outage. |
| Keep the wall clock's lead in each block of the pool | Right for steps after a record arrives, and blind to those while it waits. |
| Stamp by the boot clock only, and convert when sending | A record that is sent twice would differ. |
| Add the boot clock's reading to each Begin record | Chosen. Pools and rings die with the boot, so the stamp is valid for as long as they exist. |

The stamp is four bytes of milliseconds. It wraps every 49 days, and a quiet pool can hold a record for longer, so it is compared
with the record's arrival and never with the present. The SDK derives it from the counter reading that it already takes.

**What the change of format exposed.** A ring of another version was treated as damaged: two seconds of doubt, and then silence,
while its writer saw nothing wrong and went on writing. It is now logged, and counts as a loss while its writer lives.

**Limits.** A sender that does not stamp the boot clock is dated by the earlier of its arrival and its wall-clock start. A process
in its own time namespace has another boot clock; its records are never dated after their arrival.
