# A goodbye hid late work that was lost, and blamed a host for work that was stored

**Found by** a tester of the fixes to verdicts, in three scripts.

| what happened | what showed | cause | fix |
| --- | --- | --- | --- |
| The store stalled, a host got late work, and it left after its 25 s. | The traces stayed `complete` without it. | Only pending triggers kept a host from saying goodbye, and [the watch takes a goodbye](clean-reboot-doubted-every-trace.md) to mean that nothing was lost. | Late work that no revision has keeps it registered too. It then counts as silent. |
| After a restart of the coordinators, a host lost late work and then left in order. | The same. | An heir doubts at the last look, which a host that has left never gets. | The heir doubts at the goodbye, by the losses before it. |
| A host whose part was stored left, and other late work made a revision. | `crashed`, "took its part with it", beside that very part. | The goodbye listed all that the pool held. | It leaves out what the host was told is stored. |

**Not chosen.** Staying registered while anything at all is pinned is simpler. One leaked span would then keep a retired host in every trace until an operator removed it. A visit that still runs has its `running` gap already.

**Tests,** each seen to fail first: `a_host_with_late_work_that_no_revision_has_does_not_say_goodbye`, `an_heir_doubts_a_host_that_loses_late_work_and_then_leaves` and `a_goodbye_leaves_out_the_traces_whose_records_are_all_stored`.

**Cost.** A host that is retired while the tier is stalled may have to be removed by hand. A host remembers a stored trace for about 70 s, so a revision of an older one can still blame it.
