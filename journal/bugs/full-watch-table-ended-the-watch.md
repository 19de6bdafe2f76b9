# One full table of watches ended the watch for every host

**Found by** a review of tests that had been loosened, and shown by a tester of agents and coordinators. Beside one idle host with a
2 MiB pool, 99 of 100 traces were `complete` with a watch of 0 s. And a new host with a small pool, sent the last minute's rounds after their
seals had promised 60 s, evicted a second delivery of 16 of 20 messages before anyone asked.

**Cause.** A round's watch was the least of its hosts', and a host with no room answered zero. That host was asked once more, after
60 s, and only about records that it still held.

**Fix.** The stated watch stands. The coordinator repeats a declined round to that host every 4 s, asking only for what has come since.
A host that has evicted such work says so, and the trace is judged again with an `evicted` gap. If it has forgotten even that, the
round's traces get an `unverified` gap. For this the log of rounds now keeps trace IDs. Both checkers' excuses for a short watch are gone.

**Tests.** `a_host_with_no_room_to_watch_is_asked_again_every_few_seconds_and_the_watch_stands`, and
`a_host_with_no_room_to_watch_is_named_if_it_evicts_or_forgets_between_two_looks`.

**Wrong guess.** Repeating every declined round costs 13 times the roll calls' own bytes. For a whole fleet of small pools in a storm that would be
10 GB/s, so each coordinator has a budget of 8 MB/s.

**Cost.** 17 more bytes for each logged trace, and wire version 6. The heir of a dead coordinator still takes only the last look.
