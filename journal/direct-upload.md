# Span bytes through the coordinator, or straight to the store

**Problem.** A coordinator's link saturates first in a full storm, and two thirds of its bytes are spans that it only packs and passes on. Agents
could send them to the store themselves. That should save a hop and spread a giant, and it makes a read about twelve fetches. We built it (9053974 and d5b359c) and
compared it with its parent, 499d723.

**Decision: bytes stay with the coordinator.** The merge that brought this page in left the code out. Direct upload halves the bytes on a coordinator's link and takes a fifth to a quarter off its CPU. But the store takes on what the
coordinators shed, agents cost more, and a usual trace waits 0.1 to 0.2 s longer. With a slow node on separate machines it missed the 10 s, where its parent did not.

## What was built

1. **The agent** sends facts as before. In place of a visit's spans it sends a *stub*: a batch number, an extent, and three bytes for each search term.
   The spans are a *part* of the open batch, as templates' values. A batch leaves at most every 60 ms, or at 256 KiB.
2. **One more connection for each agent**, to one store node's usual port. Coordinators pass on the leaders of the quick shards, and each host picks one by a hash.
   After an error, or 700 ms with no receipt, the agent sends its uncommitted batches to the next node. An agent's certificate may only upload.
3. **The store node** gathers all its agents' batches for 50 ms, and commits them as one entry of a quick shard that it leads. The entry is a body, as in
   [free placement](a-slow-store-node.md). The connections have their own thread, which rests 5 ms before it waits.
4. **The agent says where a batch lies** in its next frame to each coordinator, so a busy link needs no further frame. The walk never waits for a commit.
5. **The coordinator** seals as before, and its store client holds the seal or chunk until all its parts are placed. The *manifest* lists their addresses, and its filter is made of
   the stubs' terms. If a link ends first, or 3 s pass, the facts vouch for spans that may be nowhere. The whole trace is then collected again.
6. **A read** asks each node that it needs once, and starts that node's disk reads together. A part out of reach gives 503. A giant's answer that has begun is
   broken off, as it is for a chunk. Search uses the manifest's filter, and reads the parts to confirm a hit.

**Templates were the hard part.** A batch cannot carry its own, since [most spans in it have a different one](values-on-links.md). So each agent keeps one dictionary in the
store, written as *pages* in the batches that first need them. A new page takes in the last ones until each is over twice the next. A reader then needs only a few
pages, in one further round of reads, and caches them.

## What was left out

- **Expiry.** A part stays only 20 s past its shard's retention, and a dictionary's pages can be much older than a part. Old traces would get 503 before they expire.
- **Searching older packs.** Filters now depend on three bytes of a term's hash, so those of formats 2 and 3 no longer match. Three tests fail for this:
  `released_packs_open_whole_and_their_terms_hash_as_they_did` and the store's two `upgrade` tests.
- **The simulator**, which still passes spans through the coordinator. So does an agent that has not yet been told of a store node.
- **Full disks.** Parts are not refused by class. The parts of refused traces, of lost races and of batches that were sent twice stay until they expire.
- **A second try for one host.** One unplaced part restarts its whole trace. If the trace's origin has died too, nobody may offer it as flagged again.
- **Sifting.** A resent OTLP span is stored again in a later revision. Readers still count it once.
- The manual, the changelog, and fuzzing of parts and pages. The term index reads every part on each of three replicas, and that cost was not measured by itself.

## On one machine

`backtrail-lab run` with TLS, release builds, taking turns. Each figure is the median of three runs, with the range where it matters. The lab checked every span
of every trace, and all were complete in 10 s. The machine has 32 cores and had a load average of 80 to 450, and these runs had a higher priority. **Trust the bytes and the CPU. The tails
follow the other load.** Disk bytes, syncs and TCP segments are the kernel's counts in the middle of the load. Two runs of `giant` met a full disk and were made again.

| 200 hosts, 2 coordinators, 3 store nodes | storm, 7,500/s: through | direct | quiet, 165/s: through | direct |
| --- | --- | --- | --- | --- |
| Coordinator cores | 2.39 (2.37–2.54) | **1.77** (1.69–1.81) | 0.69 | 0.65 |
| Store cores | **1.27** (1.21–1.28) | 1.75 (1.66–1.82) | **0.84** | 1.18 |
| Agent cores | **3.71** (3.64–3.92) | 4.21 (4.10–4.30) | 1.45 | 1.55 |
| Bytes between nodes, kB a trace | 26.5 | 25.3 | 37.9 | 36.7 |
| Disk, kB a trace | **19.9** (19.4–20.9) | 21.8 (21.1–22.9) | 29.0 | 31.7 |
| Syncs a second | **322** | 479 | 422 | 570 |
| TCP segments a second, at coordinators; at store nodes | 18,700; **8,100** | 19,100; 16,700 | 18,200; 3,000 | 18,100; 8,100 |
| Wait p50, ms | **289** (211–369) | 373 (310–426) | **151** | 262 |
| Wait p99, ms | 814 (497–962) | 750 (596–867) | 369 (368–372) | 414 (412–1,234) |
| Read p99, ms | 34 (17–48) | 33 (21–44) | 8 (7–9) | 11 (10–40) |
| Search p99, ms | 354 (101–593) | 304 (288–641) | 45 (29–48) | 84 (78–96) |

With three store nodes every part is on the reader's own disk, which flatters direct upload's reads.

| | through | direct |
| --- | --- | --- |
| **`giant --hosts 16`**: a million spans on one host, s | 1.54 (1.52–1.90) | 2.18 (1.46–2.24) |
| The same on all hosts, s | 1.04 (0.96–1.06) | 0.98 (0.91–1.12) |
| Coordinator cores; store cores | 0.47; 0.93 | 0.31; 1.12 |
| Disk, MB a second | 29.8 | 38.6 |
| **`store-slow --hosts 40`**, six nodes: wait p50; p99, ms | 289; 587 | 358; 648 |
| Read p99, ms | 137 (112–180) | 73 (56–96) |
| Search p99, ms | 623 (287–3,003) | 602 (421–1,179) |

Direct upload also passed `host-killed`, `hosts-killed`, `agent-restart` and `store-killed` once each at 40 hosts. The first three made it collect traces again.

**Where a trace's bytes go**, by the nodes' counters in one storm of each without TLS:

| bytes | through | direct |
| --- | --- | --- |
| From agents to the coordinator, and back | 7,299 and 1,325 | 4,078 and 1,326 |
| Pack or manifest, sent three times | 5,946 | 1,820 |
| Parts and pages, sent three times | | 4,836 |
| **On the coordinator's link** | **14,570** | **7,224** |

**The profile** of 9053974 in the storm is flat. On a store node the uploads' thread has 10% of the samples, the log's writers 10%, Raft's threads 47%, and the lab's reads and searches 32%.
Half of it all is the kernel. On a coordinator the packer and zstd's matcher have 5%. On an agent, hashing and sorting terms and building parts take about 5%. The only change after it
was to start a manifest's disk reads together. The storm's read p99 was 108 ms in one run before that, beside the parent's 32.

## On separate machines

Quarter size: 500 hosts on ten machines of 8 cores, 3 coordinators, 6 store nodes, TLS, 18,750 traces/s with unflagged traffic thinned. There was **one run of each**, taking turns on
the same machines, and some machines lost CPU to other work. The lab read back a sample of 1 to 5%, and found no wrong answer. It did not finish reading back the last two direct runs.

| run | way | CPU lost to other work | complete in 10 s | wait p50; p99, s | read; search p99, ms | storm's cores: agents, coordinators, store |
| --- | --- | --- | --- | --- | --- | --- |
| Storm | through | | 100% | 0.34; 0.85 | 34; 126 | 9.9, 5.1, 2.6 |
| | direct | a store node 48% | 100% | 1.18; 5.4 | 463; 2,922 | 13.2, 4.3, 4.7 |
| With giants | through | a host machine 56%, a coordinator 25% | 100% | 0.45; 1.44 | 57; 264 | 11.8, 6.0, 3.2 |
| | direct | | 100% | 0.50; 1.12 | 57; 351 | 12.5, 4.2, 3.6 |
| A slow coordinator | through | | 100% | 0.43; 2.9 | 57; 475 | 10.4, 5.9, 3.8 |
| | direct | a store node 52%, a coordinator 40% | **30%** | 5.7; 24 | 1,399; 4,572 | 15.2, 4.1, 5.8 |
| A slow store node | through | a store node 24%, a coordinator 40% | 100% | 0.42; 3.8 | 99; 783 | 9.8, 5.9, 3.0 |
| | direct | a store node 14%, a coordinator 40% | **61%** | 0.85; 11 | 810; 3,384 | 14.8, 4.3, 5.2 |

The two undisturbed storms cost the collection tier the same, 7.7 cores, and moved the same 515 MB/s. The direct one had the giants in it. Those took 2.4 s, against 9.4 s
for the parent in its disturbed run and 3.1 s in an earlier one on undisturbed machines. Nothing ran at full size, where the coordinators' links would favour direct upload most.

**The two failures are partly this build's, and not only the design's.** In each, coordinators gave up on an unplaced part over 100,000 times, and agents timed out on a store node over 1,100 times.
So the 3 s and the 700 ms answered a delay with more work, just when there was no room for any. Waiting for as long as a link is alive would avoid that, and was not tried. The design's own share is that a trace
needs a dozen uploads, on most of the store's nodes, and so one slow node delays nearly every trace. Through the coordinator a trace needs one shard.

## Wrong guesses

- **"It saves a hop, so a quarter of the bytes."** It saves 4%. Terms and addresses still go to the coordinator, and parts with their manifest are 12% larger than a pack, three times over.
  The packer finds repeats between spans that values keep. The saving is all on the coordinator's link.
- **"The coordinators' CPU is the spans."** With no span bytes at all they kept three quarters of it.
- **"It spreads a giant."** A giant on one host goes to one store node, and on one machine it was no quicker.
- **"A slow node is handled, since the lab's scenario passes."** It passed at 1,500 traces/s with CPU to spare, where sending batches again costs nothing.
