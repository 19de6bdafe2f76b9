# One host's death moved a coordinator's traces

**Found by** the simulator, when seals began to hasten syncs.

**How it showed.** In seed 60, a trace moved to the other coordinator 0.1 s before its seal, and was sealed at 7.47 s.

**Cause.** In a fleet of under ten, the first coordinator to notice a death hears under nine tenths of its peer's hosts. It lost its weight until the peer noticed too.

**Fix.** For a second after its count falls, a coordinator is credited with one host.

**Cost.** A coordinator of a small fleet that alone lacks one host keeps its weight for a second longer.

**Test.** `the_first_coordinator_to_notice_a_death_in_a_small_fleet_keeps_its_traces`.
