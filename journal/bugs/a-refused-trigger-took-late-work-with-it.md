# A refused trigger took late work with it

**Found by** a tester of the limits. A review of the design predicted the second case.

**How it showed.** In an overload with no failed node, 36 to 74 of 200 stored traces stayed `complete` without a live host's late visit. The visit began inside the watch, waited behind errors, and then fired `slow`. A second case needs two coordinators on one trace: one stores it, and the other's refusal ends a pin with newer records.

**Cause.** A coordinator forgets within a minute that it stored a trace, and then refuses it as new. The host kept the pin only if its table of watches still had the trace, which it does for 76 s. It also took a refusal for final if that collection had taken records.

**Fix.** The pin itself remembers that its trace may be stored, and no refusal ends such a pin. See [who owns late work](../who-owns-late-work.md).

**Cost.** A pin that is in doubt stays for up to 31 s after a refusal, and costs up to six reads of the store, or three in an overload.

**Test.** `late_work_outlasts_the_refusal_of_its_trigger_after_its_watch`, `what_one_coordinator_did_not_store_outlasts_the_refusal_of_another` and their neighbours in the agent's `late_work.rs`.
