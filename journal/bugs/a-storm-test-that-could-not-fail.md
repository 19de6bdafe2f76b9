# The test of a stalled host in a storm passed without its fix

The simulator's coordinators wait 2.5 s for a first export, and the product's wait 6. A closing round there is so early that a 2 s stall never lasts until the deadline at 7 s.
Twelve variations of the rate and the stall gave the same counts with the fix and without it. The test now counts with the product's delay. Without the fix no seal names the host, and 333 are judged again.

The seeds still use 2.5 s, so they seldom reach a stall at the deadline. The `verdicts` suite does. With every trace treated as part of a storm, six of its tests failed, each on a named gap where it expects a nameless one, and none on a false `complete`.
