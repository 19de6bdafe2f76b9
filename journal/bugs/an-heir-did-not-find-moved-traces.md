# An heir did not find moved traces

**How it showed.** Two testers restarted the coordinators after traces had moved. Twelve of twelve never got the spans of a host that returned. Twelve others stayed `complete` though a host had lost their late work.

**Cause.** An heir read the dead coordinators' seals only from the log, which a move released after two minutes.

**Fix.** The log of a watched seal stays until the fleet's leader says that no succession reads back that far. That time stands still while no coordinator runs, so no constant would do. Older seals are read from the parts' cards, with their rulings. If the bucket is away, the store says so and the heir puts that slot off, so that a succession does not wait behind it.

The first design read only the cards that are not `complete`, by their terms. A ruling can give a complete seal a gap, which no term shows, so all cards of the time are read.

**Cost.** The disks hold at least 6.5 minutes of log. A card does not say why it is incomplete, so some revisits are needless. A part's listing dates only its first commits, so each card is decoded for up to eight slots.

**What is left.** Past 75% of the disks the log is released at once, and a succession then misses those watches.

**Test.** `a_succession_finds_its_watches_however_long_no_coordinator_ran_and_a_slot_finds_them_in_the_bucket`.
