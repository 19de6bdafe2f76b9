# Every coordinator tells every loss

**The problem.** Testers found seven ways in which an entry's machine died and nothing fired. In five, some coordinator had no record of the pool. It then reported nothing, and agents counted its silence as a vote that the pool lived.

**The invariant.** For each pool that may have been serving, a coordinator with the store either hears the pool, reports its loss, or says that it last heard its agent stop.

## Options

**One record in the fleet's group, in place of votes.** Each sync would list the silent pools, and the leader would record a loss once every coordinator lists it. This was designed and not built. An outage of the store can outlast the callee's pool, so agents would still need reports and votes for that time. That makes two paths, of which the rarer is the less tested, and it needs the cluster version raised.

**The durable fact is the pool, and each coordinator derives the loss.** Chosen. The store already keeps each pool's last report and its end, so the roster now carries them as `serving_pools`, by the time of day. No stored format changes. Every roster, and not only the first, makes a coordinator expect the pools that it has never heard. The votes stay, since they are what keeps one cut link from firing.

## Two histories with the same records

An agent says that it stops, and the coordinators restart. Either the agent stayed down, or it ran again unheard and its machine died. Its application makes the same calls in both. So a new coordinator reports that pool too, but only for the calls after the stop. I guessed that this would store a few needless traces. A tester showed that it stored every request of an application that served on, for 17 minutes. So the report now says that the agent had stopped, and any later call ends it. An application that is idle just then still has up to a minute of healthy requests stored, once. A coordinator that heard the stop and has stayed up is a witness against such a report.

## What it costs

About 15 bytes for each host in a roster. An agent that stays stopped for over 4 s costs each host two small messages from each coordinator.

## What is left

A coordinator that restarted, has not reached the store, and never heard the pool is still a witness against its loss. With two coordinators that delays the trigger until it has the store.
