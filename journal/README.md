# The journal

Each file records one decision: the problem, every option with its numbers, and what failed. A file describes the code of its own time, and [the manual](../README.md#manual) describes today's.
[bugs/](bugs) has one file for each bug, named after how it showed.

## The job, and runs at full size

- [The main job, the number and the target](00-the-job.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Starved hosts on one machine](starved-hosts-in-the-lab.md)
- [Full-size runs of the new coordinator](full-size-runs.md)
- [The fleet runs of version 0.3.0](fleet-runs.md)
- [The single-machine runs of version 0.3.0](single-machine-runs.md)
- [The new coordinator against 0.5.0, on one machine](storms-against-0.5.0.md)
- [Figures that were not measured again for 0.6.0](earlier-figures.md)
- [The baseline](baseline.md)
- [Ten thousand hosts at 375,000 traces/s](ten-thousand-hosts.md)
- [What a trace still costs, against its floor](what-a-trace-costs.md)
- [A trace's bytes, from the link to the disk](a-traces-bytes.md)
- [Where the bytes go at 0.1%](bytes-at-a-quiet-peak.md)
- [How the tests are compiled](build-profile.md)
- [Beside its peers](beside-its-peers.md)

## What `complete` means

- [The proof: obligations and witnesses](the-proof.md)
- [Checking the proof in every state](checking-the-proof.md)
- [What `complete` may assume](what-complete-assumes.md)
- [`late` and `unrecorded`](reasons-need-evidence.md)
- [Near and remote doubt](near-and-remote-doubt.md)
- [Rulings in place of sealing traces again](rulings.md)
- [The store dates each host's stay](stays.md)
- [The inventory, and a roster in doubt](inventory.md)
- [A gap ends only on its host's own word](a-gap-ends-on-its-hosts-word.md)
- [A hop that cuts a callee off from its trace](a-hop-that-cuts-the-trace.md)
- [Late work must not queue ahead of new traces](a-host-comes-back.md)
- [Python work that may belong to any request](detached-work.md)
- [Making room in the table of sources](dead-sources.md)
- [Which of a host's pools is the live one](which-pool-is-live.md)
- [The last wrong answers](the-last-wrong-answers.md)
- [Sealing on time without blaming a live host](sealing-on-time.md)
- [Time and expiry by majority](agreed-time.md)
- [One clock for a host](boot-clock.md)
- [Hosts choose among the store's clocks](hosts-choose-among-the-stores-clocks.md)
- [A seal waits for its roster](a-seal-waits-for-its-roster.md)
- [A ruling changes no class](rulings-change-no-class.md)

## Finding a trace's hosts, and watching for late work

- [Walk alone, roll call on open edges, or roll call always](walk-or-roll-call.md)
- [One roll call, and a closing round](one-roll-call.md)
- [Answering a storm of roll calls](roll-call-probing.md)
- [A link carries a fingerprint once](a-fingerprint-once.md)
- [Notes, against the single roll call](notes.md)
- [A table of watches for the whole storm](a-table-of-watches.md)
- [A watch that outlives its coordinator](a-watch-that-outlives-its-coordinator.md)
- [One watcher, with one cursor for each host](one-watcher.md)
- [Pack format 3: foreseen heads and numbered words](foreseen-heads.md)
- [Notes for every trace](notes-for-every-trace.md)
- [Deleting notes](deleting-notes.md)
- [A full ring names what it drops](naming-drops.md)

## Overload and failover

- [One rule for admission](one-rule-for-admission.md)
- [Stalls are no shortage](stalls-are-no-shortage.md)
- [Move once, and at once](move-once-and-at-once.md)
- [A failover at full size](a-failover-at-full-size.md)
- [Pressure on one machine](pressure-on-one-machine.md)
- [An overload that keeps its errors in time](admission-without-collections.md)
- [An overload that ends](an-overload-that-ends.md)
- [Agents pass a busy coordinator without asking the store](busy-coordinators.md)
- [A failover that fed on itself](collapse-after-a-failover.md)
- [Why the storm collapsed at 2,000 hosts, and what stops it](collapse-at-two-thousand-hosts.md)
- [Delay before refusing](delay-before-refusing.md)
- [Late coordinators](late-coordinators.md)
- [Late pins in an overload](late-pins.md)
- [An answer that is true by itself, and goes ahead of pieces](answers-ahead-of-pieces.md)
- [A starved agent's order of work, its CPU and its weight](a-starved-agent.md)
- [Bounding the records under way on a narrow link (failed)](narrow-links.md)
- [One slow connection](one-slow-connection.md)
- [Pacing a failover](pacing-a-failover.md)
- [A coordinator that is behind passes work on](passing-work-on.md)
- [Shedding before the queue](shedding-before-the-queue.md)
- [Shedding when the busiest links queue](shedding-on-busy-links.md)
- [Shedding on delay, and only on our own](shedding-on-delay.md)
- [A trace stays with the coordinator that has pulled it](stable-owners.md)
- [An agent that is short of CPU](starved-agents.md)
- [An agent that falls behind stays behind](an-agent-that-falls-behind.md)
- [Three bounds on admission, in place of one limit](three-bounds-on-admission.md)
- [A slow coordinator loses its share](weighing-coordinators.md)
- [Fewer coordinators, and as many store nodes](how-many-coordinators.md)
- [An exact ledger](an-exact-ledger.md)
- [Who owns late work](who-owns-late-work.md)

## The coordinator's cost

- [Why a coordinator stays at three times its floor](the-coordinators-floor.md)
- [What gives way at 50,000 traces a second on one machine](fifty-thousand-on-one-machine.md)
- [Cheaper deciding](cheaper-deciding.md)
- [Cheaper digests](cheaper-digests.md)
- [A coordinator's threads wake with cold caches](cold-caches.md)
- [Four parts that decide side by side](deciding-in-parts.md)
- [One thread decides, and never sees a span](one-deciding-thread.md)
- [Parts decide on snapshots](parts-on-snapshots.md)
- [What a coordinator pays for 2,000 links](link-threads.md)
- [A giant is judged on a thread of its own](judging-a-giant-apart.md)
- [A late host costs no verdict and no read](late-hosts.md)
- [A trace is judged once, and then waits in a queue](judging-a-trace-once.md)
- [A giant trace is held back by its own allowance](giant-traces.md)
- [Trimming a flat profile](flat-profile.md)
- [Memory that has never been touched is the dearest resource](first-touch-memory.md)
- [Frames leave at 32 moments, not one](pacing-frames.md)
- [Facts and values on links, and why values stop at the packer](values-on-links.md)
- [Span bytes through the coordinator, or straight to the store](direct-upload.md)

## The agent

- [The agent's pool, and when it is compressed](agent-pool.md)
- [An agent that can be killed at any instant](agent-restarts.md)
- [How often an agent wakes](agent-turns.md)
- [An agent's CPU, and ruling out the search for secrets](agents-cpu.md)
- [Agents send only in answer to a frame](answering-on-the-beat.md)
- [An agent wakes once for a beat's frames](one-wake-up-a-beat.md)
- [A store node's cost is waking up](waking-less.md)
- [A pin's phases](pins-in-phases.md)
- [Room on the busiest host](room-on-a-busy-host.md)
- [Keeping a request without its ID](searching-pools.md)
- [A compressor of our own](squeeze.md)
- [The ring between an application and its agent](ring.md)
- [Spans as templates and values, on the host](templates.md)
- [Scanning OTLP instead of decoding it](scanning-otlp.md)
- [A death fires for visits whose Begin the pool lacks](lists-of-open-visits.md)
- [Hiding credentials by default](redacting-by-default.md)
- [Rules for the fleet](rules-for-the-fleet.md)
- [A storm's agents, and a hot host's](a-storms-agents.md)

## What fires

- [Failed requests that fired nothing, and healthy ones that fired](what-fires.md)
- [What counts as failed](what-counts-as-failed.md)
- [A third answer: `undecided`](undecided.md)
- [Judging "slow" against the fleet](slow-thresholds.md)
- [What an operation's usual latency is](usual-latency.md)
- [Firing for the requests on an entry's lost host](lost-entries.md)
- [What a lost entry can show](what-a-lost-entry-can-show.md)
- [Dismissing a stock span's trigger](dismissing-stock-triggers.md)
- [A census of stock requests, and witnesses that restart](a-census-of-stock-requests.md)
- [A gateway or a sidecar](a-gateway-or-a-sidecar.md)
- [Related requests](related-requests.md)
- [Counting all requests](true-rates.md)
- [Where a span ran, and other things that Collectors blur](where-a-span-ran.md)
- [Every coordinator tells every loss](every-coordinator-tells-every-loss.md)
- [Requests that are only presumed healthy](presumed-healthy.md)

## The SDK and the plug-ins

- [What a span costs the request thread](span-cost.md)
- [The SDK writes templates' values](values-from-the-sdk.md)
- [Span IDs that never collide: not achieved](unique-span-ids.md)
- [Measuring 3% of a p99](latency-overhead.md)
- [Promise 5 in five languages](promise-5-in-five-languages.md)
- [Node records through the Rust SDK](native-node.md)
- [Python records through the Rust SDK](native-python.md)
- [Plug-ins for Java and Go](java-and-go-plugins.md)
- [Go: a visit begins at the server's boundary](go-overlay.md)
- [Go: the plug-in makes its own spans](go-native-provider.md)
- [Java's hooks report how a response ended, and judge nothing](java-reports-endings.md)
- [Node reports who ended a response, and begins an HTTP/2 visit with its stream](node-reports-who-ended-a-response.md)
- [How Python and Rust requests end](python-and-rust-endings.md)
- [Exact counts from an SDK that only exports finished spans](plugin-counts.md)
- [A plug-in's visit must outlive its process](plugin-spools.md)
- [The plug-ins' last rows of lost data and wrong answers](the-plug-ins-last-rows.md)
- [Calls with no owner, in Rust and Java](calls-with-no-owner.md)
- [Go: whose request a span is, and whose call](go-stand-in-and-marks.md)
- [Whose job a Node queue runs](whose-job-a-node-queue-runs.md)

## The store

- [The log is the store](log-and-index.md)
- [Span bytes through the Raft log, or beside it](packs-in-the-log.md)
- [A pack crosses between zones twice](packs-cross-twice.md)
- [Packing spans](pack-compression.md)
- [Pack format 7: values go to the disk](values-in-packs.md)
- [One path for losing sealers, late work and returning hosts](revisions-by-compare-and-set.md)
- [Replicating over many connections](replicating-over-many-connections.md)
- [Surviving the loss of a zone](zones.md)
- [A slow store node](a-slow-store-node.md)
- [Changes of leader under load](changes-of-leader-under-load.md)
- [A leader that can send but not hear](deaf-leader.md)
- [How an autoscaler's node leaves the fleet](deleted-nodes.md)
- [A node that is killed beside a silent one](killed-beside-a-silent-node.md)
- [Rejoining with an old or empty disk](old-and-empty-disks.md)
- [A rollback that nobody declares](a-rollback-that-nobody-declares.md)
- [Handing over a lost history](handing-over-a-lost-history.md)
- [Restore is a command](restore-is-a-command.md)
- [Room on the disks](room-on-the-disks.md)
- [A store node's memory in a soak](store-memory-in-a-soak.md)
- [The store in an overload](the-store-in-an-overload.md)
- [Time that the store cannot account for](time-that-the-store-cannot-account-for.md)
- [Moving old traces to a bucket](moving-to-a-bucket.md)
- [Revising a moved trace](revising-a-moved-trace.md)
- [What a missing object shows](what-a-missing-object-shows.md)

## Reading and searching

- [Reading a trace](reading-traces.md)
- [Drafts](drafts.md)
- [Search](search.md)
- [A cheaper term index](cheaper-term-index.md)
- [Skipping segments, and keeping searches out of the way of reads](skipping-segments.md)
- [Quick filters](quick-filters.md)
- [Skimming blocks](skimming-blocks.md)
- [TraceQL](traceql.md)
- [What a filter means](what-a-filter-means.md)
- [What failures have in common](breakdown.md)
- [A trace's cause](a-traces-cause.md)
- [What a slow trace waited for, and how it differs from a usual one](beside-a-usual-trace.md)
- [Readers that stop reading](stalled-readers.md)
- [Readers were most of a store node's cost](readers-and-the-stores-cost.md)
- [A page that names the failing service](web-page.md)
- [Answers that were true and misled](what-on-call-is-shown.md)

## Running a cluster

- [Running 2,000 nodes from one command](local-cluster.md)
- [A Helm chart](helm-chart.md)
- [Pods' names, and packages](pods-and-packages.md)
- [Certificates name roles, and tokens are split three ways](certificates-and-tokens.md)
- [Enrolment, renewal, revocation and a change of authority](keys.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Agents are upgraded first](upgrade-order.md)

## Checking

- [A simulator as the protocol's adversary](simulator.md)
- [An oracle that can fail](an-oracle-that-can-fail.md)
- [Checkers that can fail](checkers-that-can-fail.md)
- [An independent check of recorded histories](independent-check.md)
- [More kinds of history](more-kinds-of-history.md)
- [A load test must explain its own misses](explaining-misses.md)
- [Suspicions, tried once each](suspicions-tried.md)
- [Leads that were followed and left](leads-that-were-no-bugs.md)
- [What the fixes of 0.5.0 cost, and how they were checked](checking-0.5.0.md)
- [Checking 0.6.0's promises](checking-0.6.0.md)
- [Checking 0.7.0](checking-0.7.0.md)
- [Checking cluster version 12](checking-cluster-version-12.md)
- [Checking admission, dismissal and TraceQL](checking-admission-and-dismissal.md)
- [Checking notes, stalls and the bucket](checking-notes-stalls-and-the-bucket.md)
- [Checking the last fixes](checking-the-last-fixes.md)
- [Racy tests and weak checks: which are mended](mending-weak-checks.md)
- [Dropping the programs before 0.7.0](dropping-old-programs.md)
- [Checking the first fixes of 0.9.0](checking-0.9.0s-first-fixes.md)
