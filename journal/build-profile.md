# How the tests are compiled

**Problem.** CI has two cores and twenty minutes, from an empty cache. Its first whole run, at 0d699d2, took 15 min 53 s:
112 s of clippy, 361 s of compiling, 375 s of Rust tests and 105 s of the rest. That is too little room for a slower
machine. Both cores were busy for 72% of it, so CPU is what to save.

Every figure here is one run on a shared machine whose speed drifted by a factor of two: the same build took 568 s of CPU,
and 40 minutes later 1,113 s. Only the rows of one table compare, since they ran at the same time.

## Optimisation level

Compiling looked like the larger cost, so an unoptimised build was tried first. These two did not run together.

| level | CPU to build all tests | CPU to run them |
| --- | --- | --- |
| 1 | 19.7 min | not measured apart; building and running up to the lab's tests took 31 min |
| 0 | 7.3 min | 33.7 min |

The guess was wrong: the tests drive real clusters and simulations. The agent's unit tests alone went from 11 s to 72 s.

## Within level 1

CPU seconds at be68755. The lab's scenarios and the simulator's seeds stand for the tests.

| profile | build | scenarios | seeds | sum |
| --- | --- | --- | --- | --- |
| Cargo's default: 16 units a crate, joined by local ThinLTO | 1,497 | 380 | 24 | 1,901 |
| No ThinLTO, and 24 cold dependencies at level 0 (8de30e7) | 1,113 | 542 | 46 | 1,701 |
| One unit a crate, and those 24 at level 0 | 1,088 | 464 | 42 | 1,594 |
| One unit a crate, and only clap and the tests' own large dependencies at level 0 (c246119) | 1,181 | 416 | 28 | 1,625 |

The second row was landed first, on build time alone, and gave half its gain back in the tests. The seeds took nearly twice
as long, though the simulator calls none of those 24 crates. A profile showed `atomic_load` and `is_aligned_to` as functions
of their own. The likely cause is that below level 2 a crate reuses its dependencies' copies of generic code, optimised or not.

The last row was chosen over the third: it costs about the same, and faster nodes keep a small machine from starving a test.
One unit makes a rebuild after an edit serial, so for this workspace's crates only CI asks for it.

## The store

openraft's generics make the store the dearest crate, and it was compiled twice, because one unit test starts a whole node.
With that test taking the node from the library, the unit tests' binary went from 168 s to 45 s.

The store and the program at level 0 were tried too. The store compiled in 32 s against 97 s, but the scenarios took 584 s
against 518 s. The gain was small beside the risk of starved tests, so it was dropped.

## Linters beside the tests

Tests of clusters mostly wait, so the linters run beside them at the lowest priority. That raised the cores' use from 72% to 89%.
The price is that a lint error is reported only after the tests; `.ci/lint` alone gives it at once.

## Result

Whole runs from an empty cache, on two cores of that machine. Only the first had to install Debian's packages, which took 24 s.

| commit | time | CPU | the machine's load average |
| --- | --- | --- | --- |
| 0d699d2, before these changes | 15 min 53 s | 22.9 min | 2 to 160 |
| 9790b1a, without ThinLTO | 19 min 21 s | 34.5 min | 55 to 250 |
| c246119, with the store still compiled twice | 17 min 53 s | 30.7 min | 35 to 160 |
| 93dc03c | 11 min 40 s | 17.8 min | 23 to 35 |
| 5a02214 | 11 min 42 s | 17.9 min | about 20 |

The load moved these more than the changes did. They show the range to expect, and not the gain.

## On 32 cores

There a whole run had grown to 24.7 minutes, most of it with nearly every core idle.

| where it waited | change |
| --- | --- |
| The store's library and then its unit tests each compiled as one unit, for about 2 minutes | One unit a crate only below 8 cores |
| The build waited for the tools to be installed | They are installed meanwhile. With the row above, the tests begin after 148 s in place of about 375. |
| The program's cluster tests ran one at a time, for 215 s | Four at once from 20 cores: 52 s |

The lab's two runs across machines were also tried side by side. That saved 33 s, but their coordinators each touch 2 GiB at the start, and on a crowded machine 2 of 3 tries starved an agent. They still take turns.
