# An heir doubts a busy host

**How it showed.** `fleet-zone-lost --hosts 120 --coordinators 3 --stores 6 --seed 1667682576` fails for untrue gaps: second revisions list the busiest host, whose pool holds 10.6 s, as `unverified (evicted)`.
One run had 1,047. Two more ran side by side on a crowded machine: 91,297 on a build from before failovers were paced and last looks narrowed, and 91,668 on one with both. So neither change caused it. Those two runs also had 820 and 796 findings of "not whole in 10 s", which were not examined.

**The likely cause,** by reading and from a scripted test. A sealer looks every 4 s at a round that a host had no room to watch. An heir looks once, as the watch ends.
If the host has by then forgotten any eviction from the watch's time, late work may have gone with it, and the heir must rule. The gap hides nothing. That the lab's host lacked room for its watches was inferred, and not measured.

**Half open.** The heir now [repeats its looks](../one-watcher.md) as the sealer does. The test of the rest is `an_heir_doubts_no_busy_host_for_the_time_in_which_the_dead_looked_at_it`.
Those looks leave the lab's case. An heir does not know when the dead last looked, so it still doubts every trace that is older than the host's memory.
