# Rules for the fleet

**The problem.** A trial as a new user found that a rule was a file on each host, that nothing showed which rules a host had, and that a misspelt service went unnoticed. Nothing here was measured: the choices follow from what must never leak.

**Where they travel.**

| Option | Why not |
| --- | --- |
| The command calls each agent | It needs a route and a token for every host, and misses those that are away or new. |
| An inquiry, as for a search of the pools | The same for hosts that are away, and nothing would hold the present text. |
| The fleet's log, then each sync, then each link | Chosen. A coordinator and a host say which serial they have, so the text travels only after a change. |

The serial is the time of the change. A counter would start again in a restored store, and hosts could then not tell old rules from new.

**Adding, and not replacing.** Replacing a host's file is simpler to explain, but then whoever has the API's token can read what a host's owner hides. So the fleet's rules only add.
A union of the lists was the first idea, and is not enough. Rules match the values in the pool, so `attributes = {card = "41*"}` would read a hidden value digit by digit.
Leaving out the rules that name a hidden key misses values in URLs and names. So a condition of the fleet holds only if the host's own redaction leaves the examined value as it is. That is checked after the match, so other requests pay nothing.
Two lists of `allow_names` have no intersection that is a list of patterns. Keeping the patterns that the other list covers hides slightly more than either asks.

**Beside 0.7.0.** The log's new entry needs cluster version 12, so the command is refused until the raise. A coordinator sends rules only on a link whose `Hello` has a serial.

**A host that has never had the rules.** At first it did not wait for them, so its first triggers' labels and spans could leave without the fleet's redaction.

| Option | Why not |
| --- | --- |
| Read no ring until the rules come | A ring overflows while no coordinator can be reached. |
| Hide everything until they come | Every fleet's new hosts would store empty spans, though most fleets set no rules. |
| Say no `Hello` until they come | If the host then dies while the store is away, nobody has heard of it, and traces are `complete` without it. |
| Join, pin and answer, but keep offers and records | Chosen. The causes that wait are redacted again from their spans. |

Any coordinator that has synced once ends the wait, and the host keeps that on disk even if the fleet has no rules. So collection stops only on a new host, while the store is away and every coordinator has restarted since.
Its traces are then not pinned on other hosts either. Its `Hello` still names its services, which is a known issue.

**Environments.** Mixing the environment into the operation's key would lose the names that stored traces give, and the pool of a service's other operations would still be shared. So the environment goes into the service's name, for thresholds alone.
Production keeps the plain name, and with it the thresholds from before the upgrade. The rates still add all environments together.

**Ignoring by attributes.** The Rust SDK fires its own triggers, which have no attributes. Its span comes just before, so the agent notes the match there and drops the trigger that follows.
