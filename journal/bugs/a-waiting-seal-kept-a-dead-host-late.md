# A waiting seal kept a dead host `late`

**Found by** the simulator, once it rejected `late` for a host that had long been mute.

**How it showed.** In over a dozen of its seeds, a seal with no fault of its coordinator called a host `late` that had been dead for up to 6 s. I first blamed congestion, and a trace of that decision showed that it was never asked.

**Cause.** The seal was made in the first 2 s of the silence, and left unchanged after its wait for a first export.

**Fix.** A seal does not leave as it is if a host that it calls `late` no longer is.

**Cost.** One more verdict for about a second's traces at each death.

**Test.** Seeds 81, 191 and 491 of the simulator's `every_promise_holds`.
