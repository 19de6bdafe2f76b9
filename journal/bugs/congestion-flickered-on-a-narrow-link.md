# A coordinator on a narrow link forgot its congestion between two periods

**Found by** the simulator, in `--slow` seed 9, once offers and statuses had grown by a few bytes.

**How it showed.** A live host whose answer queued for 2 s behind its own spans was listed as `unverified (unreachable)`.

**Cause.** A congested coordinator waits longer for its hosts. Outside a storm it counted as congested only in the very periods whose round trips were slow. With two busy hosts of eight, those came and went several times a second.

**Fix.** Congestion lasts 3 s outside a storm too.

**Test.** `every_promise_holds_with_a_slow_node`.

**What is left.** Of 1,200 `--slow` seeds, five had that gap before and three have it now, so it is still a known issue.
