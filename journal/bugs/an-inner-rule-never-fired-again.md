# A rule on inner spans never fired again

**Found by** the tester of the core, by reading. A message was redelivered to the same host 95 s later, after the watch, and met an error rule with `spans = "any"` again. Nothing fired, was stored or was counted.

**Cause.** The judge remembers a trace whose inner span has fired, so that its siblings do not. That memory had no expiry. Only another such trace in the same one of 256 slots ended it.

**Fix.** It lasts 30 s, which the trace's watch covers. The visit was not made part of the key, since visits that overlap would push each other out.

**Cost.** A long job whose inner spans keep meeting a rule fires every 30 s, where it fired once. After 16 minutes that fills its 32 listed triggers, so the agent and the coordinator now keep the first trigger of each further rule too. Spans that fire nothing cost no more.

**What failed.** The first fix rested for one second. The tester of the fixes showed that a job of 45 s then filled the list, and `rule=failed` missed its failure.

**Test.** `an_inner_span_of_a_redelivery_fires_its_rule_again`.
