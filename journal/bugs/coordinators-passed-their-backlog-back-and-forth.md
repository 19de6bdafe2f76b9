# Overloaded coordinators passed their backlog back and forth for ever

**Found by** a reviewer's runs of `backtrail-lab run overload --hosts 40`. One in three stored nothing in its last 5 s, and left 10,187 traces neither stored nor refused.

**How it showed.** Five further runs, one of them with a pause of 3 s, did not repeat it. This did, twice in two runs: with `--seconds 60`, pause one coordinator for 2 s at 42 s, and run two busy loops on the coordinators' core for 12 s.
Turns of the deciding thread then took 4, 8 and 16 s, and almost nothing was stored again, even after the load had ended. 72,124 errors stayed pending.

**Cause.** A turn read every offer that had come, and then made at most 6,000 decisions. When one coordinator fell silent, agents offered their 600,000 pending triggers to the other. Reading those took over 2 s,
so that one counted as stuck and stopped answering pings, and the agents offered them all to the first again. A profile had all the time in reading offers, and nothing in it that was worse than linear.

**Fix.** A turn reads as many offers as it can decide on. The rest wait by rank, so an error overtakes them, and a read of their trace says `pending`. The queue is bounded: an offer that it drops is repeated by its agent.

**Result.** In the same run, on a shared machine, storing went on throughout and was back at its former rate 2 s after the busy loops had ended. No error was refused or left pending.

**Tests.** `one_turn_reads_a_bounded_share_of_a_flood_of_offers_and_an_error_overtakes_the_rest` and `a_flood_of_slow_offers_is_bounded_and_displaces_no_error`.

**What is left.** The lab stops looking 30 s after its load. A backlog of slow traces that takes longer to drain still fails the run as "neither stored nor refused", though the ledger has them as pending and they are stored later.
