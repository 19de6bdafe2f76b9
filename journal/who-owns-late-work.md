# Who owns late work

## The problem

Overloaded runs at full size ended with a live host's spans in no revision. A tester then showed two ways to lose them for good, with the trace still `complete`, and a review listed eight more candidates.

An agent worked out whether a pin owed work to a stored trace in five places, by three formulas. Each asked the table of watches, which forgets after 76 s. An overload keeps work waiting for longer than that.

## The rule

A pin has one flag, `may_exist`: its trace may be stored. A pin with that flag *owes* late work while it has unstored records or a running visit. `end_pin` and the giving up of pins both ask that, so such a pin ends in one of four ways:

| End | Who says so |
| --- | --- |
| Stored | A release that covers its records |
| Closed | A release, after a read of the store |
| Unflagged | Reads of the store for 31 s. A seal that commits later than that has its trace searched again. |
| Put off | The agent, for want of room. If it restarts, the coordinator looks at those watches again. Past twice its bound, the list counts a dropped record. |

A refusal is not among them, since a coordinator refuses without reading the store.

The flag is set when the evidence arrives, and does not expire:

- a watch, a look or the list of work that was put off makes the pin;
- the pin is made for a trace that is known as stored, or is made empty for a watched one;
- a record comes for a trace whose roll was called by a coordinator that does not subscribe to it;
- a revision is stored, or a coordinator that pulled the trace vanishes with no release;
- the pin is offered as late work, or is restored from the journal.

## Options

| Option | Why not |
| --- | --- |
| Add the missing flag to each of the formulas | It mends the two finds. Three of the seven tests that failed need facts that no formula had. |
| Keep every refused pin until the store has denied it | In a flood, each refused trace would cost three reads for each of its dozen hosts, and keep their pins for 31 s. |
| Have the coordinator read the store before it refuses | A refusal must cost less than the trace, and the store may be what is overloaded. |
| Look up the watch whenever a pin is made | It is a cache miss for each host and trace. Only an empty pin needs it, since a watched trace's record makes its own pin. |
| Look again at each open watch as it closes, if the host has overlooked anything | This was tried, and never ended in the simulator. A tiny pool forgets what is stored, so each look found the same records, stored them again, and overflowed the same table. |

Two old tests asserted the bug: that a coordinator's refusal ends late work which the same coordinator had watched for. A coordinator forgets its own stored traces after 30 to 60 s, so that is the very case that loses data.

## The review's eight candidates

| Candidate | Result |
| --- | --- |
| 1. A second coordinator's refusal | Lost data in a test. [Fixed](bugs/a-refused-trigger-took-late-work-with-it.md). |
| 2. An adopted trigger | Refused unseen in a test. [Fixed](bugs/a-dead-hosts-held-trigger-was-refused-unseen.md). |
| 3. Searches wait without end | Stayed wrongly `complete` in a test. [Fixed](bugs/late-work-waited-for-as-long-as-an-overload-lasted.md). |
| 4. Old entries starve | The same. A turn for the oldest entry alone did not pass the test: late work stood behind hundreds of older errors, so it now has every second such turn. A further turn each second in each part made a simulated failover miss its 80% in time, so that floor applies only at a standstill. |
| 5. Timers of 16 s | A delay, and no loss: the pin stays and the offer is repeated. The wait is left as it is, since it keeps late work from [sinking an overloaded tier](collapse-after-a-failover.md). |
| 6. A dropped offer | Unanswered in a test. [Fixed](bugs/a-dropped-offer-was-not-repeated-for-two-minutes.md). |
| 7. Late work is given up after 31 s | Lost data in a test, through candidate 3, and fixed with it. By reading, the longer life of a tally adds no case: until its seal leaves, a trace is reopened by the host's alert. |
| 8. A refusal loses its name | Still so in a full ring, and past the bounded lists. The count stays right. |
