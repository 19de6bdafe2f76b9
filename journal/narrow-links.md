# Bounding the records under way on a narrow link (failed)

## The problem

An agent hands a link all the records that it is asked for, until the socket is full. On a narrow link its offers and its answers to roll calls then [wait behind them](bugs/two-waits-that-remain.md).
A trace that is flagged only there misses its 10 s, and a coordinator whose own link is narrow calls live hosts `unreachable`.

## What was built

The commit "Try a bound on the records under way on a narrow link" has both parts.

- **A window.** A pong acknowledges what went before its ping. A link has no bound until a pong is 600 ms late. It then starts from 8 KiB, and is scaled at each round trip toward a delay of 400 ms.
- **A seal that gives up.** At its deadline, a first revision no longer waits for a stream that has delivered no record.

| in the simulator | the known issue's slowest trace | failures in 1,500 `--slow` seeds | seeds with a late commit | with an untrue gap in a whole trace |
| --- | --- | --- | --- | --- |
| Neither | Over 10 s | **19** | 0 | 11 |
| The seal, and a window that never closes | 16.8 s | | | |
| The window | 12.5 s | 59 | 36 | 15 |
| The window, with pings every 100 ms, closing at 300 and aiming at 250 | | 81 | 52 | 22 |
| Both | **In time** | 25 | 1 | 15 |
| Both, with pings every 100 ms, closing at 300 | 12.1 s | | | |
| Both, closing at 1.5 s, from 32 KiB and aiming at 1.2 s | | 27 | 1 | 17 |

The window also failed the simulator's test of overload: a coordinator that stored 333 traces/s stored 274 when it was offered three times too much.

## Why it was taken out

It passed the one test at only some settings, and made slow nodes worse at all of them. We had expected the untrue gaps to fall, and they rose.

These causes are inferred, and no seed was followed to its end. A late pong does not say whether bytes or messages are the cause. A coordinator that is short of CPU then gets each piece in two messages, an empty answer and the records.
And the first burst is already in the queue when the pong turns out to be late.

A second connection for records would let offers and answers pass without any guess at the rate. But a pong and an answer to a roll call now vouch for the pieces before them, so the proof would need another order. That was not tried.
