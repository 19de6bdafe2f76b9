# One long pin kept an agent from retiring any template

**Found by** a review of the manual's limits. Once the table was full, new kinds of span took more of the pool.

**Cause.** Templates were retired by the age of the pool's oldest record, and a pin carries its records round the log.

**Fix.** While the table is over half full, the agent reads the carried blocks once in a lap. Their templates count as used, and the rest go by the age of the oldest block that was not carried.

**Test.** `a_long_pin_does_not_keep_new_kinds_of_span_from_getting_templates`, which also reads the pinned span back.

**Cost.** That reading, on the agent's one thread. It was not timed.
