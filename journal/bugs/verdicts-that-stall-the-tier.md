# One large trace stalled every coordinator

**Found by** a tester of agents and coordinators, in four shapes, and by a design review that listed the loops.

**How it showed.** A failed job with 300,000 consumed messages, a million messages half drained, 200,000 linked messages, or
100,000 calls to a host that rebooted. Both coordinators spun for about a minute, one after the other, and nine in ten unrelated
failures missed their 10 s.

**Cause.** Two, on the thread that all traces share.

- A verdict was quadratic. `Reasons` scanned every open obligation for each obligation (`is_settled`, the search for a visit with
  no beginning, two `contains`), and compared each unanswered call with each visit. `Shape` searched a span's calls from the start for
  each receipt.
- Each piece brought a whole new verdict. The tester's profile pointed at one load in a binary search, and nothing there was
  quadratic: the search followed a pointer for each comparison, and ran 241 times for 160 pieces.

**Fix.** `Reasons` indexes the obligations once for a verdict, and only if a finding asks. Receipts find their call by ID, and those
with no trail are counted by span. An edge holds its own ID. `trace/pace.rs` gives a trace of over 10,000 facts three verdicts at
once and then one in 2 µs for each fact. The last call, the deadline and a roll call that settles after the last call each get one
regardless, so the pace does not move the seal. The list of whole visits is made once for all hosts that relink together.

A settled roll call does not end a rest before the last call. Each verdict on a draining queue asks for a new roll call, so that
would have given a verdict every 200 ms.

**Tests.** `crates/coordinator/tests/verdicts/scaling.rs` and `matching_receipts_takes_work_in_proportion_to_their_number`. They count
loop steps with `backtrail_model::work`, at one size and at ten times it. Before the fix ten times the size took a hundred times the
steps (280,800 to 28,008,000). They count only the loops that call `step`, so a new scan must call it too.

**Cost, and what is left.** In the four scripts no small request missed 10 s afterwards. One verdict is still not divisible: beside
a million messages that keep draining, the slowest small request took 5 s on a crowded machine, and each coordinator used about
half a core.

On a machine with three times as many runnable threads as cores, 2 and 5 of 80 small requests did miss 10 s beside that queue. Half of the coordinator's time was one search for each visit's call, which missed the cache.
Visits are now matched in the order of their calls, and matching fell from 54% of the profile to 8%, with 7% for the sort. The script passed twice since, but its slowest small request still took 6 s.
A verdict that can be divided was not tried.
