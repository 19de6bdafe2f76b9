# Where the bytes go at 0.1%

## The problem

At 1,500 traces/s the fleet moved 65 to 68 MB/s, against 60 required. That is 44 kB a trace, and 31 at 1.1%.

## The breakdown

Links to agents were counted by message with 200 hosts, 150 traces/s and eight coordinators, which gives each link its real rate. The store's were counted by
connection with 60 hosts, 1,500 traces/s and twelve nodes. All at 6f27c2e, with TLS, scaled to the fleet.

| | MB/s |
| --- | --- |
| Packs, to a leader and two followers, at four traces each | 32 |
| Pieces, with a warm dictionary | 12 |
| Frames' headers and TLS records, mostly for roll calls and pings | 4 to 7 |
| Dictionaries, and pieces that lack them: in the first 8 s; in the first 30 s; after a minute | 10; 5; under 1 |
| Asks and releases | 1.3 |
| Offers | 0.5 |
| Statuses and fingerprints | under 0.5 each |

Reports and syncs, the first guess, are next to nothing. The lab fires its own triggers, so it sends no sketches or thresholds. The surprise was that every run
measures a cold start: each of 16,000 links carries a piece a second, and must be sent its agent's dictionary.

## What was tried

Bytes a piece are from replaying one recording of 200 agents' messages, with their frames and without TLS.

| change | first 8 s | 16 to 30 s | after 60 s |
| --- | --- | --- | --- |
| Before | 1,497 | 1,015 | 890 |
| Additions to the dictionary compressed | 1,363 | 998 | 889 |
| And a rare head refers to its key alone | 1,344 | 983 | 879 |
| And a head needs twelve sightings (2ffeed5, kept) | 1,317 | 961 | 866 |
| Eight sightings for everything | 1,317 | 982 | 880 |

**Pings** were a sixth of all frames in the simulator, about one for each piece, since a trace takes over 300 ms to store. Only its origin needs to fail over that
fast, so a host that was only asked now waits a second (33e9600). If the origin and the coordinator both fall silent, the trace is offered again 700 ms later than before.

Together, links to agents went from 2.65 to 2.45 MB/s in 30 s with 200 hosts, one run each.

**Holding empty roll calls for 500 ms** was expected to halve the frames. `backtrail-sim cost --hosts 2000 --coordinators 1 --traces-per-s 188` gave 27,953
frames/s against 28,587, and 50 ms more waiting. Most rounds have one trace for the whole fleet, so few are empty. It was not kept.

**A new wire version** could drop trace IDs from pieces and releases, pack trails and short hex, and shrink the frame's header: about 3.5 MB/s by the count of
operations. It was not built, since every agent and coordinator would have to be upgraded together.
