# Go: the plug-in makes its own spans

## The problem

A fleet that serves 18 million visits a second pays 18 cores for each microsecond of a visit. 0.7.0's Go plug-in cost more than the stock SDK with its exporter.
The target was 0.35 of its added CPU, and 0.55 under otelhttp. **Both were missed:** three runs gave 0.42 to 0.44, and 0.57 to 0.60 of 0.7.0 under otelhttp.

## The measure

`plugins/cases/cost.py` gives each variant shuffled turns of three requests on one core. With a load average of over 100 on 32 cores, its control still read within 3 µs of zero. Two processes of one build differ by up to 6 µs, so smaller gains cannot be seen.

Its first form flattered the new build. That build's program was also the untraced service and the callee, and processes that share a program keep its code in the caches for each other. A copy of the same build read 15% higher, which gave it away. Each process now has its own copy.
Turns of 48 requests gave the same ratios, so the caches go cold in the 2 ms between requests.

| Three runs, µs added | `Handler` and `Transport` | Allocations | Under otelhttp | Allocations |
| --- | --- | --- | --- | --- |
| 0.7.0 | 227–278 | 153 | 270–329 | 187 |
| With the overlay, and no walk of the stack | 167–204 | 146 | 224–273 | 206 |
| The native provider | 97–122 | 60 | 155–196 | 122 |
| The stock SDK and exporter | | | 129–160 | 213 |
| A prototype that lacks most features, two runs | 43–46 | 20 | 103 | 74 |

The p99 was not measured, since no quiet machine was at hand. `bench.py` now has a handler that waits and a control of known cost.

## The design

| Option | Result |
| --- | --- |
| Keep the SDK's provider, and let only the plug-in's hooks bypass it | Not built. It leaves two kinds of span, and gains nothing under otelhttp or for an application's spans. |
| A provider of our own, behind a new entry point beside `Start` | Not built. Each rule about visits would exist twice. |
| A provider of our own that replaces the SDK's | Chosen. `Start` returns another type, which is the one change that users see. |

A span keeps its name, times, status and attributes. Events, links and the cutting of long or nested values go to a span of the SDK's that no processor sees, so those rules are the SDK's own. Only a span that has such things pays for one.
An unused provider of the SDK's takes the options, and flushes and shuts down the application's processors. The plug-in reads their list by reflection, and reports itself unfit if it cannot.
A test makes 300 random spans with both providers under three sets of limits, and compares what processors and the agent get.

Two things differ from the SDK. Its experimental metrics about itself no longer count spans. A processor may get a span just after it is unregistered or shut down.

## What each step gained

The CPU of the first three steps was measured with the shared program, so it is an estimate that allows for that. The counts are exact.

| Step | µs saved | Allocations | Bytes |
| --- | --- | --- | --- |
| Native spans that point to their places, writers without httpsnoop, and one copy of a call's request | about 60 | 146 → 67 | 21,000 → 10,400 |
| Attributes encoded as they are set, and a table of open spans that is indexed on demand | about 10 | 65 | 8,800 |
| No contexts for the remote parent, no checks of our own tracestate, and two maps fewer | about 10 | 56 | 8,400 |
| A buffer that fits the attributes, in place of a fixed one in the span | None that shows. It is kept since real user agents and queries would overflow the fixed one. | 60 | 7,900 |

## What did not help

The profile is flat. A request runs 168 of the plug-in's functions, on at least 760 cache lines, and none takes 3 µs by itself. The cost is that of fetching cold code, at about 60 ns a line.

| Experiment | µs added |
| --- | --- |
| A span, its place and its attributes in one allocation | 110 → 108 |
| No hook for the call's connection, and no early look at the route. Both are needed. | 110 → 105 |
| No inlining of the encoders, so that their code is shared | No change |
| **Encoding and writing nothing at all** | 110 → 90, or 0.36 of 0.7.0 |

So a ring of templates' values was not built: even a free one would not reach the target alone. It would still spare the agent the parsing of stamps and OTLP. It needs the ring's writer and the templates' format again in Go, and the OTLP encoder must stay for a process that lacks the agent's folder.

The wrong guess was that allocations were the cost. They fell by 60% in the first step and the CPU by a third, and later cuts in them gained little.
The prototype shows where the rest is: it has one short path, with no stand-in, no limits, no origin in the tracestate and no watch on the response. Reaching it would take a second, specialised path for the usual request beside the general one.
