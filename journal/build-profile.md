# Tests are built at optimisation level 1

CI has two cores and twenty minutes, and compiling looked like the larger cost, so an unoptimised build was tried.

| level | CPU to build all tests | CPU to run them |
| --- | --- | --- |
| 1 | 19.7 min | not measured apart; building and running up to the lab's tests took 31 min |
| 0 | 7.3 min | 33.7 min |

Each is one run on a machine at a load average near 100, which inflates CPU time. The guess was wrong: the tests drive real
clusters and simulations, and level 0 costs more in running than it saves in building. The agent's unit tests alone went from 11 s
to 72 s. Level 1 stays.

Not tried: level 0 for large dependencies that are cold in tests, such as clap, rustls, reqwest and jiff. Dependencies were 62% of
the build.
