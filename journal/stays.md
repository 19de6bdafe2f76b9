# The store dates each host's stay

[Six fixes](a-gap-ends-on-its-hosts-word.md) each mended one history, and a tester found three more false `complete`s within the hour: a host joins and says goodbye while the store is down; it joins and dies in a zone that is cut off; its keepers' agents all restart. A fourth history left a gap for good.

All four have one cause. The start of a host's time in the fleet was known to the host, or to a coordinator's memory, and never to the store. Each coordinator inferred it from `Hello::unlisted_ms`, which a dead host does not send, and applied it to a log of rounds that had lost its trace IDs.

## The rule

A stay begins when a coordinator first welcomes the host. That date reaches the store, whoever survives to carry it. Every watch that overlaps the stay gets the host's answer or its gap.

The store has one cursor for each host: the time from which it was in the roster or in a *late stay*. An earlier date moves the cursor, and the difference becomes a numbered late stay. Coordinators read the seals of that time back from the store, so the rule is the same for a live sealer, for an heir, and for a cut of any length.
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

## A goodbye is dated by its arrival

The store dropped each stay that began before the host last left, as a stale keeper's. But it dates a departure when the goodbye reaches it, which can be after the stay's start in two histories:

1. A host joins and leaves in a zone that is cut off. Its coordinator sends the goodbye and the stay in one sync, and the store applies the goodbye first.
2. A host says goodbye while the store is down, and joins again in a zone that is cut off. With real processes, five of five traces stayed `complete` without its visit after the cut.

Such a stay now moves the cursor if it is of the roster's own pool, though it still brings back no host. The price is a needless late stay when a keeper returns after the same pool has left and joined again.
If only keepers know of the second history, the stay is still dropped. Ending that needs a goodbye that carries its own date.

## Not measured

No cost was timed. A late stay in a storm reads 10 s of seals at a time, and holds back lifts meanwhile.
