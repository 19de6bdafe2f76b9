# Saved routes left out three things, and each could give a false `remote`

**Found by** reading, and each then shown by a failing test.

| What a new coordinator lacked | Cause | Fix |
| --- | --- | --- |
| That calls with a direct reply are being copied | It loaded the copy's receivers, but looks up such calls only for ten minutes after it has seen one copied. | A lesson of its own, at most once a minute. Looking them up after any `Copied` lesson was simpler, but every fleet with one mirror would have paid for it. |
| A service that a route seldom reaches, after a week | The hourly repeat named only the receivers of the call that happened to be due. | It names each service that was reached since the last save. |
| A service first reached while 500 lessons were waiting | The retry named only the next call's receivers. | The same. |

Still open: past about 28,000 routes, a coordinator may forget a route and then take a peer's `Known` for it, with only the services that the peer has reached in the last hour.
Its own next `complete` trace would teach it no more than that.

**Tests:** `a_direct_call_that_has_been_copied_is_near_too`, and the two in `routes/lessons.rs`.
