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
flagged span. Coordinators were unchanged. A template's keys are fixed, so deciding once for each template that none of them is hidden should save most of this.

## Sparing a span its search

The lab's storms have no rules, so they never showed what a fleet made by `init` pays. With its eleven patterns an agent took about twice the CPU in a storm. It took 1.7 times as much when almost nothing was flagged,
since it also decodes each visit's top span, to learn whether the name is plain.

| [Side by side in one run](one-wake-up-a-beat.md#method), against the same agents with neither change | A thinned storm, 48 hosts | 0.1% flagged, unthinned, 24 hosts |
| --- | --- | --- |
| A key's last two bytes rule out most patterns | 0.86 | 0.88 |
| And no span is decoded whose template has no hidden key, link, list or map | 0.63 | 0.66 |

Each figure is one run. The rules now add about a sixth, by comparison with other runs that had none. A trace that does have a hidden value, and rules that hide paths or status messages, still take the full search.

The template's keys are checked for each span. Keeping the answer for each template would save up to another 8%, but a stale answer would leak a secret, and templates' numbers are used again.
A pin also drops its copy of the redactor once a small piece has left and nothing was learnt. That copy was about 3% of the profile, and the change was not timed by itself.
