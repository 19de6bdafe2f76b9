# Saved routes left out three things, and each could give a false `remote`

**Found by** reading, and each then shown by a failing test.

| What a new coordinator lacked | Cause | Fix |
| --- | --- | --- |
| That calls with a direct reply are being copied | It loaded the copy's receivers, but looks up such calls only for ten minutes after it has seen one copied. | A lesson of its own, at most once a minute. Looking them up after any `Copied` lesson was simpler, but every fleet with one mirror would have paid for it. |
| A service that a route seldom reaches, after a week | The hourly repeat named only the receivers of the call that happened to be due. | It names each service that was reached since the last save. |
| A service first reached while 500 lessons were waiting | The retry named only the next call's receivers. | The same. |

**Past about 28,000 routes,** a coordinator could forget a route and then take a peer's `Known` for it, with only the services that the peer had reached in the last hour. A `near` doubt then read `remote`.
Ignoring that `Known` was the first idea, but the coordinator would learn the route again from 6 s of its own traces, which show even less. The table now keeps a 21-bit tag of each key that it forgets with receivers, in at most 13 MB.
Such a route may lead anywhere until the coordinator restarts. A flood of outside names has no receivers, and leaves no tags. Test: `a_forgotten_route_is_not_taken_for_known_from_a_part_of_its_lessons`.
