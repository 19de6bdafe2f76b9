# Drafts

**Problem.** Since 0.5.0 every trace waits 5.4 s for a stock SDK's first export. From trigger to shown, the p99 rose from 0.45 to 5.9 s, though the trace was in a coordinator's memory nearly all that time.

**Options.**

1. Commit the draft early, and settle it by a ruling. Search would need nothing new, but every reader would have to hide a stored entry from plain reads, and each late export would write the trace twice. Not built.
2. Have coordinators push summaries to the store nodes. That costs something for each of 75,000 traces a second, of which people look at a few. Not built.
3. Ask the coordinators when someone reads. Chosen: it costs nothing otherwise, and changes no stored format.

**Coordinators poll for the questions.** Dialling them would have needed a new firewall rule and a new role on their port. The polls use the readers' connection, so a draft never waits behind a pack or delays one.
Every coordinator is asked, since weights and manual triggers move traces between them.

**The coordinator filters.** Sending all drafts to the store node would be hundreds of megabytes a search. So the conditions moved to a crate that both use, and the tests of each filter run on drafts too.
A collecting thread only copies pointers. A rare attribute needs the OTLP of every draft, which a storm has no time for. Ending the page where the coordinator stopped would have given empty pages ahead of the stored results, so the search goes on and says `unsearched_drafts`.

**A draft is `unverified`.** Its seal has no gaps, but showing that as `complete` would be a false `complete` for 5 s.

## Three ways to skip or repeat a trace

- The settling queue alone has holes: a trace leaves it to be committed, and when a hit reopens it. The drafts now include seals in flight, and a reopened trace keeps its former seal. That copies its spans, which `--memory` at first did not count.
- Pages saw the store as the first page had. A draft that was committed between two pages was then in neither place. Later pages now take first revisions from after that point.
- A stock gateway's late export moves a trace's start earlier, onto a later page. The page token now has 4 bytes for each of the last 1,000 drafts listed.

A start that moves *later* across a page's edge was skipped. That needs a host's clock to be measured anew during the wait, a clock that is too far ahead to be believed, or new work in a trace over a minute old.
Taking unlisted traces from above the edge would fill a storm's later pages with newer traces, and repeat them past 1,000. Holding the listed time at the draft's would need a further stored field.
So the token now names up to 100 drafts that the page found and did not list, and the next page looks them up by ID, on the coordinators and in the store. Only true movers come out of order.
More IDs would not fit in a URL. With more drafts than that, the next page cannot know, and says `unsearched_drafts`.

With every coordinator paused for over 3 s, a search asked none and said that no draft was unsearched. It now says that some were.

## Wrong guesses

Several browser tests took "the page shows it" for "it is stored". One then killed the store's quorum, and found no revision. That is the mistake that a script could make, so `--json` and the exit code of `trace` still mean stored.

## Results

`backtrail-lab run storm-drafts` polls one trace in each 30 ms, every 40 ms, as the page reads it. Each row is one run, on a machine whose 32 cores had a load average of about 50 to 85.

| Hosts, traces/s | p50; p99, ms | |
| --- | --- | --- |
| 6, 40 | 202; 291 | |
| 120, 4,500, on ten cores, with `--threads 3` | 568; 950 | Plain reads had a p99 of 123 ms. |
| 200, 7,500, on ten cores | 764; 4,628 | The lab's own player fell 10 s behind, and plain reads had a p99 of 398 ms. |

So the second is shown only for the smaller storm, and half a second in none. The storm of 25,000 traces/s has not been run.
