# Answers that were true and misled

A walk through `up --demo --incidents` in a browser found nine places where the page sent on-call the wrong way.

**A baseline stood for any place that its traces passed.** After a comparison for one cause, another cause read "parcel.country GB 77%, usually 0%". The first baseline had been picked by a service that only some parcels reach, and its spans in other services were taken as usual there.
Matching the entry as well would not have helped, since the demo has one entry. Using only the baseline that the page has just collected would have lost standing baselines, and the command's two steps. So a baseline's trigger now records the service and operation that picked it, and it stands only for that place, or for all places under that entry.
A baseline that 0.7.0 stored records neither, and counts as unfiltered until it leaves the range.

**Hosts were silent after a quorum returned.** A report's age ran on the time of day, also while nothing could be stored. Measuring it on the fleet's clock alone would call every host `up` for as long as all coordinators are down, which is no better known. So there is a third state, `unknown`, for a report that is overdue only by the time in which the store heard no coordinator.

**A killed instance had the host "no such value".** A refused call reaches no agent, so no record names a host. Guessing one from the roster's addresses would blame a proxy's host or a reused address. The count shows the address that the caller's own span names. It must not be inherited: the caller's server span has the same key, for itself.

**Undecided traces beside errors.** Letting `class=error` match both classes would have hidden the difference that the class exists for. The answer counts them instead. A count scans its whole range, so a search by the class's index first looks for any, and a fleet with none pays one empty seek.
Jaeger has no classes and shows no warning on an empty result, so there `error=true` lists them, with a tag.

**Shared span IDs.** One trace of a million spans in 300 has two spans with one ID, and only IDs that the roster assigns would end that. The harm was in the tree, where children went under the first twin. Readers now take the twin of the child's own source, and then the nearest in time.
Source alone was the first idea, and is wrong for a server span, whose parent is elsewhere. 
The cause and a breakdown then still went by ID alone. Both now use the same rule. A digest gives a twin an alias when it is finished, so that no rule for causes has to know of twins.
A breakdown reads a trace through a window, and may see the wrong twin first. It takes a parent at once only if the fit is perfect, and otherwise reads to the end. What remains needs wider IDs: twins that overlap in time, and a digest that kept only the wrong one.

The rest were plain faults. A breakdown counted baselines. A sample's counts were not scaled. A range that had ended was never refreshed, so it did not list what the hosts had just kept. A threshold's rise was shown only inside the range. The form's fields had fixed widths.
