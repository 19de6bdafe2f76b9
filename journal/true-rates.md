# Counting all requests

**Problem.** On-call saw 138 failures, and nothing said of how many. Agents see every request, but the fleet's Raft group is already a bottleneck in a storm, and cannot carry 2,000 hosts' counts or hold 72 hours of them.

## Why not the thresholds' sketches

The first plan was to add a count of failures to [those sketches](usual-latency.md). They cover only entries, so most of 400 services would have no rate. They are undated, so two coordinators would put one report in different intervals.
And they are not repeated after a lost link. Rates share their hashed names and their thresholds, and have reports of their own.

## The design

| Step | Rule | What it prevents |
| --- | --- | --- |
| Agent | It closes a numbered report every 10 s of the store's clock, and keeps twelve. | A wrong clock or a short cut misplaces nothing. |
| Coordinator | Each asks every host, and adds each report once. | No handover when one dies. |
| Store node | It keeps the version of an interval with the most reports, from any coordinator or peer. Versions are never added. | Counting twice, and any need for consensus. |

Sending each report to one coordinator would divide their work. But a report that is sent again after a death could then be in two partial sums. The work is too small to be worth that. If every coordinator lacks a different host, the best version lacks one, and names it.

Files replaced two other ideas, which were not built. Storing rates as traces would reuse replication, but every search, count and forwarder would have to hide them. Asking all nodes at each query would lose history as nodes are replaced.

## Costs

| What | Measured |
| --- | --- |
| Counting, in the agent's `cost` benchmark at 9,000 visits a second | 2.2% of the agent's samples, or about 80 ns a visit |
| A host's report of ten operations | 933 bytes on each link, every 10 s |
| Decoding, adding and encoding 2,000 such reports for 400 services, in one process | 8 to 10 ms, or 0.1% of a core |
| A slice of 10 s, and of 5 minutes | 397 kB and 522 kB. So 72 hours take 450 MB, and each hour of detail 143 MB. |
| One service's last hour, 6 hours and 72 hours over HTTP, from the page cache | 21, 7 and 50 ms |
| A scrape with a new slice, and without | 32 and 4 ms |

A span whose template fixes its name and has no status is counted without decoding. One with an HTTP status is decoded, which those 80 ns leave out.

## Checked against the lab

The lab replayed 330,000 requests through three services, 6,611 of them failing. One coordinator of two and one store node of three were killed meanwhile. Each service's requests and failures equalled the file's exactly, as they did in a run of 200,000.

## Requests that seem to be two

- An exporter may send a span again. The agent remembers at least the last 28,000 requests that came through OTLP.
- Late work and a plug-in's word of a late failure are [spans that stand for a visit](bugs/rates-guessed-what-a-request-is.md). They count as no request, and the second counts as its request's failure.
- With a stock SDK, every service seems to be an entry. Only the sum with no filter is affected.

Counts are not in the pool's journal, since that would cost each transaction. An agent that restarts loses what it had not reported, and that time is marked.

## A step of the store's clock

A step forward shortened one interval, and a step back put two intervals' requests into one. Both read as complete, so agents now mark them.
After a step back of minutes the coordinators have forgotten the first passage, and a store node keeps its own version, which has as many reports. I thought that this needed a mark of the passage in each report and slice.
But a store node can see the step by itself: it holds slices from the future. It rewrites those as lacking some of their time, with a count of reports that beats every other version, so the mark reaches its peers and the coarse slices as any better version does.
It waits until the coordinators' newest slice agrees with its clock, or one node that started with a wrong clock would mark a week of rates everywhere.
