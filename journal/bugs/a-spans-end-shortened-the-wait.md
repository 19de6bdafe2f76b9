# An application's own end time shortened the wait for a first export

**Found by** reading. A visit that had waited in a ring for its agent was [dated by its spans' ends](../one-roll-call.md). An application can set those, and a context can keep a visit open after its last span.
The request then seemed to have ended early, so a trace could be `complete` before a new stock SDK's export was due. The test gave 5.3 s for a visit that could have run until 9.

| option | verdict |
| --- | --- |
| Date every record by its arrival | Safe, but it brings back the needless gaps of each agent restart: 231 against 55 in one run. |
| A stamp of the boot clock in the End | Exact, for a byte more of each visit in the pool, and a new form of the record in four languages. |
| **Four spare bits of the End's flags, which round the visit's length up** | Chosen. The steps are 100 ms up to half a second, and about 40% from there to 16 s. The SDK has read its clock already. |

The agent no longer decodes spans for this. An End without those bits is dated by its arrival: one from a 0.5.0 SDK, and one that a plug-in sends as a stamp, as Java and Go do.
Their visits get the needless gap again after an agent's restart, until the next revision.

**Tests:** `a_whole_visit_that_waited_for_its_agent_is_dated_by_its_recorder_and_never_by_its_spans`, `an_end_bounds_how_long_its_visit_lasted_whatever_time_the_application_gives`.
