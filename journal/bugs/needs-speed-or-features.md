# Bugs that need speed work, a feature or other machines (open)

**Found by** a review of the manual's limits and of this journal. None was worked on, since this version changes only what is wrong. Each test is
expected to fail, and its name begins with `known_issue_`.

| Bug | Cause | The test's name goes on |
| --- | --- | --- |
| The Rust SDK retires no template. | A request's thread uses a template with no lock, and cannot be waited for. A number that is used again too soon would give a span another's fields. | `a_template_that_is_no_longer_used_makes_room_for_a_new_one` |
| Certificates do not expire, and cannot be revoked. | Nothing renews them, and there is no list. | `a_certificate_expires_within_a_century`, `a_hosts_certificate_is_refused_once_it_has_been_replaced` |
| Whoever can read can also trigger, and remove a silent host. | There is one API token. | `some_token_reads_traces_and_changes_nothing` |
| Stored traces are not encrypted. | Not built. | `a_stored_span_cannot_be_read_from_the_disk` |
| Python and Node add far more than 3% to a quick handler. | Most of it is the stock SDK's cost of a span. | `tracing_adds_at_most_three_percent_to_a_handler_of_600_microseconds`, in each plug-in |
| A long overload lowers the rate that is stored. | [Waiting traces cost CPU too](../delay-before-refusing.md#sustained-overload-on-one-core). [Since fixed](../admission-without-collections.md). | `a_coordinator_that_is_offered_three_times_too_much_still_stores_nine_tenths_of_its_rate` |
| A hot host keeps far less than a minute: 6.8 s at ten times the usual traffic, in 0.3.0. | The pool has a fixed size. | `a_host_with_ten_times_the_usual_traffic_keeps_a_minute_of_history` |

The tests of the pool and of overload run on a simulated clock, and first show that the same case passes without its cause. The one of overload charges
every message the same time, so it shows that the rate falls, and not by how much on real processes.

## With no test

| Bug | Why one machine cannot show it reliably | What shows it |
| --- | --- | --- |
| The storm of 75,000 traces/s from 2,000 hosts has not passed: 39,700 a second were stored at 49c4343. | It takes dozens of machines, and a simulated node has no capacity. | `backtrail-lab machine … --stores 12 --coordinators 6 --hosts 2000` |
| In Rust the 3% is not shown for handlers of 0.6 ms: 1.8 to 3.3% in 0.4.0. | The excess is smaller than the error of hundreds of rounds on 14 idle cores. | `cargo bench -p backtrail-sdk --bench overhead` |
| A rebuild may not finish until a storm ends. | It depends on how far the storm fills the disks and links. | Empty a store node during `backtrail-lab machine`, and watch `missing_replicas`. |
| Of three store nodes a slow one cannot be spared, so losing another stalls commits. | Every quorum then has the slow node, so a test would time only its own fault. | `backtrail-lab machine … --stores 3`, with one node slowed and another killed |
| No pod has run, the Dockerfile was not built, the agent's `ExecStop` has not met a shutdown, and Grafana was not run. | No failure is known. Trying takes Kubernetes, a container runtime, a reboot and Grafana. | The steps in [Deploying](../../docs/deploying.md) and [the integrations](../../docs/integrations.md) |

## Wrong guesses

- The test of the pin first asked only about the last of 15 kinds of span, and passed. A full table still takes a template now and then, so it now asks about each of 30.
- The test of overload first used a coordinator that could store about 170 traces/s. Offered 510, it stored 6. That is a collapse, and not the loss of a third that was measured.
  The likely cause is that the limit on work in hand never falls below about 200 traces, which such a coordinator takes over a second for. The test now uses one that is twice as quick.
