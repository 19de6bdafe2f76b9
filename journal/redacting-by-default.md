# Hiding credentials by default

Plug-ins record spans before an application's exporter scrubs them, and an agent had no rules until someone wrote them. A captured
`Authorization` header therefore reached the store. `init` now writes rules that hide credentials, and an agent that hides nothing warns.

| where the default lives | verdict |
| --- | --- |
| In the agent | Rejected. It would change what every trial and test shows, and no file would tell an operator what is hidden. |
| A `rules` key in `agent.toml` | Rejected. A script that appends its own `rules` after `init` would make a duplicate key, and the agent would not start. |
| **A `rules.toml` beside the settings, read unless others are named** | Chosen. If the file is lost, the agent only warns. |

The patterns match the ends of keys, so `gen_ai.usage.input_tokens` stays visible.

**It is not free.** With any rule at all, the agent decodes each flagged span to search it. At 4,000 traces/s of 40 spans on 120 hosts, in two
alternating pairs of runs, the agents took 1.45 and 1.50 cores without the rules, and 2.08 and 2.06 with them. That is about 4 µs for each
flagged span. Coordinators were unchanged. A template's keys are fixed, so deciding once for each template that none of them is hidden should save most of this. That was not tried.
