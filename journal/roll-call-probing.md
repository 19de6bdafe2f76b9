# Answering a storm of roll calls

*The sieve is still in use. Roll calls that watch only some fingerprints were replaced in 0.4.0 by [the proof](the-proof.md), where a hit pins and every miss is watched.*

## The problem

When every trace has an open edge, each host is asked about 75,000 fingerprints a second, and holds few of them. The
design counted 16 ns a probe. In a 2,000-host run with full pools, probing was 25% of the agents' CPU.

The 16 ns was for one cache miss, overlapped with others. A probe walked a hash chain in the index and another in the
set of evicted traces. Each step read a link and an entry, and the branch on each one kept the next probe from starting.
The benchmark had no roll calls and the lab's pools were nearly empty, so neither had shown it.

## Options

| option | misses for a "no" | verdict |
| --- | --- | --- |
| Prefetch each step of both chains, for a batch | about six, overlapped | not built: still several times the budget |
| Tag bits in each bucket | two | not built: tags cannot be cleared as entries leave, and the buckets would double |
| One Bloom filter in front of both | one, overlapped | kept |

The *sieve* sets four bits of one word for each trace, and reads 64 words before it looks at any. It cannot forget, so
it is rebuilt when it is full, from the two queues that it covers. Only a roll call brings it up to date, so it costs a
host that gets none nothing, and nothing about it must survive a restart. What passes it is looked up as before, so it
can change the cost of an answer and never the answer. Fingerprints to be watched still go into a chained set, whose
buckets are now fetched 256 at a time.

## Result

`cargo bench -p backtrail-agent --bench cost -- --pool-size 96MiB --called 75000 --flag-every 20 --flag-after-ms 1000`,
both builds at once on a busy machine, 15 s of profile at 5 kHz:

| | samples | ns a fingerprint |
| --- | --- | --- |
| Chains (4d2fea2): probing | 2,024 | 360 |
| Sieve (0605110): probing | 104 | 18 |
| Sieve: keeping it up to date | 110 | 20 |

Those rows leave out the look-ups that pass the sieve, and the watch set. With them, and with no late triggers, the
roll calls added 3.0% of a core before and 1.3% after. The design's 0.12% is therefore met by the probe alone, and not
by a roll call whose every fingerprint is watched. Coordinators ask for that only where a late visit is expected, once
they pass 2,000 roll calls a second.

## Offers fed the same overload

An offer with no answer was repeated each second. But a link loses nothing and pings find a dead coordinator, so the
only coordinator that got repeats was one that was already behind. They now come after 2, 6, 14 and 30 s. Over 12,000
simulated seeds, the slower repeats made no seed fail that had passed.

## When the sieve does not pay

Keeping the sieve up to date costs a cache miss or more for each new trace, however few fingerprints are asked about. Under a flood
of OTLP with a handful of them in each roll call, it was 2.2% of the agent's time. The agent now probes the indexes themselves until
that has cost as much as the update would, counting a probe as four additions (64ff5fb). So it never pays more than about twice the
better choice, and a storm of roll calls uses the sieve as before.
