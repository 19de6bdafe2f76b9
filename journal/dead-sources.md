# Making room in the table of sources

**Problem.** A record names its source, a resource and scope, by a number in a table of 3.2 MiB. A source could go only after
every record that might name it. A quiet host never evicts, so nothing ever went. We sent a default 0.3.0 agent 5,000 pods,
each with a 1 KB resource and 10 scopes. It dropped 46,991 of their 50,000 spans, answered every request with a plain 200, and
the last pod's failed request read 404.

The same shape hid in two more places. The table of operations was swept only while it had samples, and a new service without
room added none. A ring that the agent could not open was never tried again.

**Options.** Only the last was built. The others fail on a case that can be stated.

| option | why not |
| --- | --- |
| A larger table, or one resource shared by its scopes | The lock-out comes ten times later. |
| Evict the log up to the oldest source's last use | One application with a new resource in each request would cut every service's history to seconds. A pinned block keeps its old date, so one endless trace would bring the lock-out back. |
| The same, but only past the horizon | That application would instead shut out every other new pod. |
| Spill sources into the log | Nothing would be lost, but numbers could not be used again, and each link keeps a table by number. |
| Evict the least recently used source, and find its records when they are read | Chosen. Only the traces of that source are harmed, and they say so. |

**The hard part is using a number again.** The old records stay in the log, and must not be read as the new pod's. Finding them
at once would mean decompressing the whole pool. So each source has the time at which it got its number, and a record that
came before then counts as evicted. A record's arrival is known only by its block, which stays open for up to a second, so a
number rests for a second between two sources. A restart forgets when numbers fell vacant, and rests them all.

Pinned records must keep their sources. Counting references would add work to every record, so the agent reads its pins when it
needs room, and frees an eighth of the table each time.

**Result.** The same 5,000 pods: no span dropped, and the last pod's trace is stored with its 10 spans. Where pins and live
processes hold the whole table, or a span is too large for the pool, the client gets `partial_success`.
