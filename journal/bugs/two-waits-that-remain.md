# Two waits, of which one remains

The other was behind [a giant's verdict](../judging-a-giant-apart.md).

| bug | found by | cause | what was done | test |
| --- | --- | --- | --- | --- |
| A trace that ran only on a host with a narrow link is stored after its 10 s. | The history check, `agent-slow-dead` seed 901 | Its offer waits on that link behind the spans of earlier traces, and the seal's 7 s begin when it arrives. In the simulator the waits grow with that queue, to 21 s. | [A window, which failed](../narrow-links.md). A fix needs a bound on a link's bytes under way, or a second connection for offers. By reading, that is not enough: a seal waits for the records of a host that is being heard, so it would also have to give up on those that are queued, and a storm would then store partial traces where it now delays whole ones. | `known_issue_a_trace_that_ran_only_on_a_host_with_a_narrow_link_is_stored_in_time` |
