# The store dates each host's stay

[Six fixes](a-gap-ends-on-its-hosts-word.md) each mended one history, and a tester found three more false `complete`s within the hour: a host joins and says goodbye while the store is down; it joins and dies in a zone that is cut off; its keepers' agents all restart. A fourth history left a gap for good.

All four have one cause. The start of a host's time in the fleet was known to the host, or to a coordinator's memory, and never to the store. Each coordinator inferred it from `Hello::unlisted_ms`, which a dead host does not send, and applied it to a log of rounds that had lost its trace IDs.

## The rule

A stay begins when a coordinator first welcomes the host. That date reaches the store, whoever survives to carry it. Every watch that overlaps the stay gets the host's answer or its gap.

The store knows for each host the times in which it was neither in the roster nor in a *late stay*. The part of a told stay that falls in such a time becomes a numbered late stay. Coordinators read the seals of that time back from the store, so the rule is the same for a live sealer, for an heir, and for a cut of any length.
[The coordinator's README](../crates/coordinator/README.md#a-host-that-joins-while-the-store-is-away) has the steps. `Hello::unlisted_ms`, the day's list of dropped rounds, rulings on runs of rounds, and the coordinator's own adoption of kept hosts are gone.

| Option | Verdict |
| --- | --- |
| The store numbers every stay, and a host's answer counts only under its committed number | Not built. It would replace the merging of epochs in `roster.rs`, which none of the four histories is about. It would mend none of them either, since the store never hears of the stay. And no new pool could vouch while the fleet's group has no leader. |
| Keepers wait for the store after a goodbye, and nothing else changes | Rejected. The host would be silent in every trace until an operator removed it. |
| A coordinator adopts what keepers tell it, as before, and they keep it on disk | Rejected. A keeper that was off for an hour would bring back a host that has since left, because the roster names a departed host for only ten minutes. The store remembers it for a week, so the store decides. |
| Give every seal of the time the gap at once, and judge each again when the host answers | Rejected for a host that is heard. A cut of 80 s in a storm is 4 million revisits, and each request that is older than the host's pool would keep a `joined` gap. Asking costs 5 bytes a seal. |
| The heir alone meets every late stay | Rejected. After an ordinary outage every coordinator has heard the newcomer from its start, and only each knows that of itself. |
| Date a stay by a wall clock | Rejected. The simulator's hosts are five minutes apart. Dates travel on boot clocks, and a wall clock only bridges a keeper's reboot. |

Three things were not in the first sketch:

- **The order at the end of a cut.** The zone's old hosts answer at once, which lifted their gaps seconds before the newcomer had its own. Keepers tell of a stay before they answer anything, so lifts and revisits now wait for it.
- **The sealer is the one that was cut off.** The store then sees nothing late. So the roster has the time at which it took each stay, and a coordinator compares that with when it learnt of it.
- **Seals on their way.** A ruling reaches only committed seals, so the reading is repeated once, 10 s later.

Keepers are chosen among the roster's hosts first. Such a keeper can lose the stay only with its pool, and then it is itself a gap in the traces of that time.

## What no system could know

These two histories are the same to every node that can reach the store:

1. A zone's coordinator dies at 10 s. Nothing else happens there.
2. That coordinator is cut off at 10 s. At 15 s it welcomes a new host, which takes a mirrored call at 20 s.

The trace is complete in the first, and lacks a visit in the second. A verdict that is true in both must doubt every trace for as long as any coordinator is missing, and could name no host.
If the zone has hosts of the roster, their own gaps stand until the cut ends, and no revision is `complete`. If it has none, the revision is wrong until the cut ends. If the zone is then destroyed, it stays wrong. An inventory tells the histories apart, so the known issue keeps a row.

The same holds for a host that dies together with its only coordinator within 0.6 s of joining, before any keeper has been told.

## A hung visit

An heir reads seals by time, so it never saw a trace that had been `running` for over six minutes. The agent offers such a visit again to each new coordinator, but not if it is lost with the old one.

| Option | Verdict |
| --- | --- |
| Each shard indexes its `running` gaps by host | Rejected. It needs a new index on disk, for a handful of traces. |
| Seal the trace again every few minutes | Rejected. It makes revisions with no news, and a trace has 4,096. |
| Agents list their old visits in each status | Rejected. A deadlocked host would put 64 KB into the fleet's log each time. |
| A coordinator tells the fleet's group when a visit has run for a minute, and when it ends | Chosen. Each heir gets the list once. An end that another coordinator seals may stay listed, which costs one revisit when the pool is lost. |

## A goodbye carries its date

The store first had one cursor for each host, and dated a departure by its arrival. It dropped each stay that began before then, as a stale keeper's. That lost the second stay of a host that said goodbye while the store was down, and joined again in a zone that was cut off: with real processes, five of five traces stayed `complete` without its visit. An exception for the roster's own pool mended that only if a coordinator registered the host again.

Now a goodbye has the time at which its host said it, and a told stay has the last time at which the host was seen. The later word holds, as it already did among keepers.

| Option | Verdict |
| --- | --- |
| Number each stay by the pool's status sequence | Rejected. It orders the stays of one pool only, so a reboot would still need dates. |
| Date the goodbye, and keep one cursor | Rejected by reading. If the second goodbye also comes before the keeper's word, the stay lies after the cursor and is dropped. |
| Date the goodbye, and keep each host's last eight unlisted times | Chosen. It takes away the exception, and no stay is dropped for its age. |

`store/src/fleet/stays/model.rs` plays every order of five words about two stays on the store's own logic. With undated goodbyes it finds a dropped stay. It does not model coordinators, which needed three changes:

- A coordinator whose goodbye the store ignores had stopped asking the host. It now reads its own seals since that goodbye back.
- Having met the host in an earlier stay no longer excuses a coordinator from a late stay. The first draft forgot the meeting too often, and gave a needless gap to a host that joined and left in one outage.
- A coordinator that missed the goodbye took the host's return for the same stay, and gave it to no keeper. Now any link that opens while the store is away may begin a stay. Only a link that has answered counts, since a paused coordinator can read a `Hello` from a host that has left since.

Dates are lower bounds, and each hop makes one earlier by up to a round trip. A return that is quicker than that error would pass for the old stay. A link that opens within that error before a goodbye can keep the host in the roster, as a silent one. Neither was seen.

## Not measured

No cost was timed. A late stay in a storm reads 10 s of seals at a time, and holds back lifts meanwhile.
