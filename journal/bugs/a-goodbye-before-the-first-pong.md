# A goodbye before the first pong

Simulator seed 511000267, with `--churning`, gave a founder of the fleet the gap `unverified (joined)`. The host had dialled a restarted coordinator, and said goodbye 12 ms later, before any
round trip had measured its clock. An unmeasured clock dates everything at the present, so its pool seemed new. Its old drops and evictions seemed new too, which made an untrue `evicted` doubt.

A goodbye carries the time at which it was sent, and was sent before it was read. That bounds the clock on the one side that these dates need, so the coordinator now takes it as a pong with no ping.
