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
