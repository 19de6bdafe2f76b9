# Three more untrue reasons

| What a trace said | Found by | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `evicted`, for good, of a dialled host that had lost nothing | A tester of histories: 35 of 300 traces | The host had been silent for five minutes, so the roll call had a stand-in's answer. It was back by the verdict, and that absence passed for a drop. | It is `unreachable`, and is asked again. | `a_host_that_returns_from_a_long_silence_during_a_roll_call_is_not_called_evicted` |
| `running`, for good, of a visit whose end was lost with a rolled-back pool | The same | The copy's records go out under the new epoch, so the lost pool seemed not to concern them. | A host whose records are older than its pool is `crashed` if no end has come half a horizon later. An end that does come still makes a revision. | `a_visit_that_is_open_in_an_older_copy_of_its_pool_does_not_stay_running` |
| `running`, of a host that had only just offered the trace | The simulator, harsh seed 91001238 | After the last call the seal waited for a roll call's hits, but not for an offer's piece, even with time to spare. | It waits for both until the deadline. | `an_offer_just_before_the_seal_does_not_make_its_host_running` |

**What the second fix broke.** A tester of the fixes had a live visit called `crashed`: it had begun while its agent was down for a resize, and waited in a ring. The record must now be from when the lost pool was still linked.
A coordinator that has started since could not tell, and said `running`, until [the agent began to say so](verdicts-still-open.md). A crashed End from the agent was not chosen, since it would end the pin of a job that really runs on.
