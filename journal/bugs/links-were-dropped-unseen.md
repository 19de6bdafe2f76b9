# Links were dropped or skipped, and nothing said so

| how it showed | cause | fix |
| --- | --- | --- |
| Senders' traces called their messages `unanswered`, though a batch of 500 had taken them all | SDKs keep 128 links a span, and only a link makes a receipt | The plug-ins keep 32,768 for the agent. Exporters still get the application's limit. |
| The same with a stock SDK | The links never reach the agent | Its roll-call answer says when a consumer last dropped links. A message from before then that no host has is a doubt. |
| 50 links fired 32 triggers and no refusal | The agent stopped reading at 32 | Each further trace is refused as `too_large`, once for each pin. |

**Rejected.** Raising the SDK's limit for exporters too would change what other backends get. Counting dropped links as a loss of records would give `evicted` as the reason for unrelated gaps on that host.

**Cost.** While any stock consumer drops links, no message in the fleet is `unanswered`, since nothing tells which ones it took.

**Tests.** `each_linked_trace_fires_once_and_is_refused_past_the_bound`, `a_message_is_only_in_doubt_if_a_consumer_has_dropped_links_since_it_was_sent`, and "the agent gets every link of a batch" in both plug-ins.

**An agent's restart forgot the drop,** as an audit of the code found, so those messages became `unanswered`. The time is now in the pool's journal: `a_restarted_agent_remembers_that_a_consumer_dropped_links`.
