# A refused `entry_lost` became an error

**Found by** a tester.

**How it showed.** A callee that was short of pins refused `entry_lost`, and the traces were stored later. 20 of 20 healthy requests had the class `error`.

**Cause.** The agent kept only the rule of a trigger that had no pin. By reading, a rule's `slow` also became `sampled`.

**Fix.** `Cause::class_only` keeps every field that decides the class. It names each field, so a new one does not compile until it is placed.

**Cost.** None.

**Test.** `a_trigger_that_never_had_a_pin_is_offered_again_with_all_that_decides_its_class`.
