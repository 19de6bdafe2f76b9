# Hosts choose among the store's clocks

## The problem

With two of three store clocks four days ahead, traces were dated four days ahead, and a search for the last hour missed them. Among store nodes alone, two clocks that break look like two that are corrected.

## Options

| option | result |
| --- | --- |
| Coordinators' own clocks vote | There may be one, and it often shares a zone and a time server with a store node. |
| The hosts' median is the time | It also covers a store whose clocks are all wrong. But the agreed time drives expiry and the life of certificates, and hosts are the least trusted machines. A fleet with a bad time server would misdate a healthy store. |
| **The hosts' median picks one of the nodes' clocks** | Chosen. It counts only if an outvoted node agrees with it, and they are together the most machines. Expiry takes the earlier of the two times, so hosts can only delay it. |

Coordinators measure each host's wall clock already, and pass the median with their polls. A node keeps it for a minute, so that a restart of the coordinators does not make the time jump twice.

Hosts that differed from the median were first ignored, so two wrong hosts and one wrong node beat one right host and two right nodes. Coordinators now also pass the median of the rest, whose hosts count for the nodes if they agree with them.

## What is left

Two hosts that agree with one wrong node of three still win. No rule can prevent that: the readings are those of two right hosts beside two wrong nodes, moved by the error, and there the hosts must win.
A node's memory of whose clock jumped does not help, since a clock that breaks jumps just as one that is corrected does.

If every store node's clock is wrong, it is believed: `known_issue_a_trace_has_its_true_date_though_every_store_nodes_clock_is_wrong`.

**Tests.** `a_trace_has_its_true_date_though_most_clocks_are_wrong` and `hosts_only_choose_among_the_nodes_clocks_and_hasten_no_expiry`.
