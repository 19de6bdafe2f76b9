# Agents send only in answer to a frame

## The problem

With 2,000 hosts the coordinators' virtual network carried about half of the storm. It pays for each packet, so I counted packets on each link with `ss -ti`.

From 400 hosts on, a coordinator sends a host ten frames a second. But the agent took a turn whenever its rest of 40 ms had ended, and each turn wrote to every link that had news.
A storm's host fires 80 triggers a second, so most turns had an offer for most links. And a frame that came during a rest waited for its end.

## The roofline

One exchange in each beat of 100 ms is three packets: the frame, the answer that also acknowledges it, and the answer's acknowledgement. That is 30 a second on a link.
Linux delays an acknowledgement by 40 ms at most on a quick network, so the third could go only with a beat under 80 ms. A beat of 70 ms would still make 29 packets a second.

## Options

| option | verdict |
| --- | --- |
| Rest 100 ms between turns | Not built. A rest that is not in step with the beat adds 50 ms to each hop of a walk. |
| Have the agent infer the beat from the gaps between frames | Not built. Three links' heartbeats look like a beat of 250 ms, so a small, quiet fleet's offers would wait for frames that never come. |
| The coordinator states its beat, and a link's news waits for the next frame | **Built** (cf9a927). |
| A beat of 200 ms in large fleets | Not built. It halves the packets, but a walk of four hops then often takes over 700 ms and becomes a roll call. With 2,000 hosts a fingerprint to each is 10 kB, which is more than the trace. |

The rule is kept for each link, so coordinators whose clocks disagree cost the agent more turns but no more packets. A turn waits up to a twelfth of the beat for the other links' frames.
Pings, answers, a goodbye and a large trace's stream never wait.

## Result

The storm of 500 hosts with TLS on one quiet machine, two runs each. [The next entry](what-a-trace-costs.md#each-change-by-itself) has the method.

| | 0.3.0 | the parent | on the beat |
| --- | --- | --- | --- |
| Packets a second on a link, from the agent | 16.5, 16.5 | 16.8, 16.5 | 10.4, 10.2 |
| To the agent, of which 10 are frames | 23.4, 23.4 | 23.5, 23.9 | 20.0, 20.1 |
| Wait p50; p99, ms | 261, 265; 584, 586 | 289, 268; 824, 713 | 297, 285; 721, 693 |
| Agents' CPU, µs a trace | 266, 309 | 519, 414 | 464, 409 |

So a link went from 40 packets a second to the floor of 30. The first round of runs was disturbed, and the second shows no gain in CPU.

**The price** is that an offer waits half a beat on average, where it waited half a rest.

**Wrong guess.** I expected a third of the agents' CPU to go, since an earlier entry had put their cost in [waking with cold caches](agent-turns.md). But an agent wakes nearly as often as before, 33 times a second
against 38, for its drains and for the wait between frames. And a piece's cache misses are the same in a large turn as in a small one.

## Idle links

With 100 hosts, TLS and no traffic, a link carries 3.8 packets a second where 0.3.0's carried 1.3. Three coordinators take 11 to 12% of a core together against 3.5%, and an agent 0.15 to 0.17% against 0.11 to 0.13%
(two runs, side by side on a busy machine). The difference is the heartbeat, which finds a dead link in time to dial another way within a pin's 2 s. Over half of a coordinator's share is the kernel, sending and waking.

I tried answering a lone ping without telling the deciding thread. In one run the CPU fell only from 10.8 to 10.5%, and packets rose to 5.8 a second, probably because the coordinator pings hosts that it has not heard. It was not kept.

At a quiet peak a large fleet gets five roll calls a second from each coordinator, since nearly every round has some trace with an open edge. That is four times the heartbeats.
Rarer rounds would delay exactly the traces that make up the p99, so they were left alone.
