# A load test must explain its own misses

**Problem.** In three storms on 2,000 hosts, 5 of 7,398,000 traces were not seen complete in time. Only 1.4% of the traces
were read back, so none of the five was, and nothing told a late product from a late poller. Shares by class and size
came from that sample too, and the slowest pin from 46 probes.

| option | result |
| --- | --- |
| Read every trace back | At the pace of those runs, 1.4% in 10 s, it takes 12 minutes of a fleet that is paid by the minute. Not tried. |
| Poll everything finely | Ten times the lookups, on the store nodes being measured. Not tried. |
| Take each fate from the polls and the index, read the misses first, and ask the store when it committed them | Chosen. |

The store's time is from before the commit is durable, so it explains a miss and never excuses one.

**The five.** The poller went on past 9.7 s only for requests that planned over 2 s of work. Between machines, calls and
not work make a request long, so one with hundreds of calls ran on, earned a later deadline, and was never polled again.
That hole is mended. Whether it took those five is not known.

**What went wrong on the way.** The misses first shared the sample's time. In a fault run they used all of it, and a
scenario failed for want of a gap that only the sample would have shown.

## The pin probe

A pin ends when its trace is stored, so an absent pin proves nothing while the store cannot answer. The agent could have
said why it had no pin, but the checker would then take the product's word. The probe instead keeps the times at which it
found none, and the store's time of commit judges them afterwards.

It also asked the store for each host every 50 ms. In an overload, where most probes wait, the lab's cores went from 0.4
to 1.6 and the store nodes' from 0.8 to 3.4, for less throughput. Hosts now share one question, at 14 set ages: the same
load peaks at 1.05 and 1.8 cores, though admission changed in between.

## The lab's own cost

With 1,000 agents at 6,000 traces/s, the lab took 0.48 cores, the agents 2.9 and the tier 1.9. Three quarters of the
lab's share is the player, and much of that is the SDK writing to cold rings. So a cheaper lab cannot make 2,000 agents fit one
machine: their cost is that of waking, 0.3 to 0.4% of a core each at that load, whatever the size of their pools.

With 32 unthinned hosts the player takes about 45 µs a request, spread over cache misses in its own state and the SDK's. Each row is three
alternating runs of `storm-unthinned --hosts 32 --flagged 0.011`, on a busy machine.

| option | lab's cores | agents' memory, MiB | |
| --- | --- | --- | --- |
| Play untracked requests in batches every 4 ms, each as far as it is due | 1.42 to 1.46, against 1.55 to 1.61 | 1,848 to 1,859, against 1,886 to 1,908 | Not committed |
| Play each 16 ms ahead (0f1c13a) | 0.96 to 1.08, against 1.23 to 1.27 | 1,809 to 1,833, against 1,886 to 1,916 | Removed |

The same records then packed 4% smaller, probably because short visits took no time. That would flatter the history that a pool holds, which
the full-size run is there to show. What was kept (6a5cddd) changes no record: a thread wakes at most once a millisecond, and not for
each packet. In two runs each across eight loopback machines, the lab took 1.10 and 1.17 times the agents' CPU, against 1.24 and 1.29. The
machine was too busy for the cores themselves to be compared.

## A report that came too late

On the fleet, the read-back could take over 100 s with `--check-seconds 8`, and several runs were stopped before their report. By reading, the
limit held only for the sample. The 500 misses were read before it, singly and four at a time. Each comparison asked twelve store nodes in turn.
Then came a lookup of every trace, in which one slow answer held up the others, and two separate waits of 25 s for things to settle. No read had
a limit but 30 s without a byte.

These steps now run at once, under one limit (3ea51df), after a first report from the polls alone. With 490,000 flagged requests the verdict
came 9 s after the last deadline, and with every store node frozen, 57 s after the load. Reading back during the load was not built: it would add
to the store nodes' cores, which the run measures.

A first version still read the misses singly, 32 at a time, and retried each after 3 s. On a starved store that took 56 s. They now go in
batches of 64, and each try has more time than the last.
