# `late` and `unrecorded`

## The problem

At 50,000 traces/s on a full machine, a run of 0.7.0 had 9,000 to 19,000 untrue gaps. Those that were read called a live, slow host `unreachable`. A finished visit could be `running`, and spans that a plug-in never wrote were `evicted`.
The gap was true each time, and only its reason was a guess.

## The change

| Was | Is | Evidence |
| --- | --- | --- |
| `unreachable` | `late` | The host has a link, and is not silent or was heard in the last 2 s. |
| `running` | `late` | The visit has an end, or nothing shows that it lacks one. |
| `evicted` | `unrecorded` | The host has sent all that it has, and has told of no loss in the request's time. |

## Why the timing did not change

Twenty places in the coordinator ask a gap's reason in order to know what can close it: an answer, more records, or nothing. `late` covers the first two.
The first draft treated `late` as one waiting state. By reading, that would have judged a stock host's trace again without end, and stored an extra revision whenever a deadline cut off records of a stored trace.
So `Gap::broad_reason` gives the former reason, and all waiting goes by that. The same function words a gap for a cluster that is still at version 11. No deadline and no count of revisions moved.

## A coordinator that may be the late one

Nine of 500 slow seeds, from 950000000, still had an untrue gap. The first guess was too little patience. But in most of the failures that were read the host was a bystander, whose silence had only one word: the cause `unreachable`. In another, a narrow link delivered nothing to one live host for 12 s, which no wait within the deadline covers.

So `late` is now a cause too, and one function words both. A host with a link is `late` if it is being heard, or if the coordinator has been congested throughout its silence. A first draft took any congestion during it, which let one hiccup excuse a dead host for 30 s. The second clause does not apply in a storm, where it would call a dead zone `late` until its links close. No wait changed.

| Slow seeds without notes | Failed | With an untrue `unreachable` |
| --- | --- | --- |
| Those 500, before | 9 | 7 or more |
| Those 500, after | 0 | 0 |
| 1,500 fresh ones, from 972000000 | 5, which all failed before too | 0 |

The last two rows are of the first draft. The final rule passes those 500 too, but 2 of 1,000 further seeds, from 975000000, still call a live bystander `unreachable`. Their cause was not found. The first thing to try is the first draft's rule for bystanders alone.

## Refused spans

A span with no token and no signed trail left no gap, since marking its ID as evicted let a stranger fill the filter and cast doubt on every trace.
The plan was an exact table of refused IDs, with a new kind of hit in roll calls. The pool is already an exact table that roll calls consult. So the agent writes one record there: the end of a visit that can never be whole.
That needed no change to any message, and a coordinator of 0.7.0 also makes a gap of it. A quota for each address bounds what strangers can write to 2,000 records of 36 bytes a second.

## A mark alone

One outside parent in 65,536 begins like the fleet's own span IDs. With no trail and no mark in the trace's ID, the gap is now `unverified` and near, where it was `unanswered`.
This has a cost: the other 65,535 really lack a caller, and no longer read `partial`. Four tests changed their expected reason for it.

## Doubts that passed for remote

- A stock span with no parent in its trace passed for an entry. Routes were learnt only downwards, so coordinators now also keep each service's callers. A route that is loaded from the store has only a hash of its caller, so until a coordinator has seen a caller itself, any host in doubt is near.
- A long job's host had forgotten the job's first steps, and was a bystander of its own trace. The gap now hangs under that host's span, which makes it near. Calling it `evicted` was rejected: with an untrusted clock, every stock request on a busy host would have been `partial`.
