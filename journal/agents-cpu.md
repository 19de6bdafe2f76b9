# An agent's CPU, and ruling out the search for secrets

## The problem

0.7.0 hid credentials by default, which made agents up to 1.4 times as costly. The `cost` benchmark hid most of that: it had no rules file, and its spans had no status, path or query.
With `init`'s rules and HTTP spans, 0.7.0's quiet agent took 11 µs a visit, and nearly half of its profile was redaction or the decoding for it. Almost every such span has nothing to hide.

- Each key of each span was compared with the rules, at each reading: once on the way in, and twice for a piece.
- If a template had a URL's slot, any `=` among all its values forced the full search. Every query has one.
- A stock request's span was searched twice, once for its plain name and once for its threshold's.
- A status code among the attributes made the rates decode the whole span.

## The floor

A quiet agent must copy a visit's 460 bytes and link one index entry. A C program that does only that, every 30 ms, took 0.27 µs a visit on the same cores. The agent is still at 17 times that.

## What changed

| Change | Where it counts | Its target's share of 0.7.0's profile |
| --- | --- | --- |
| A template's keys and constants are judged once. Its entry keeps the slots whose values can hold a secret, and only those are searched. | Ring, and all pieces | Quiet: about 35% for the search, and 6% for its decoding. The lab's storm: about 15%. |
| One pass over an OTLP span's fields rules out the search, and the name is worked out once. | Stock spans and spools | About 45% |
| The rates decode only the fields that can show a failure. | Ring | About 10% |
| A text is searched for a password only if it has an `@`, and a parameter's name for brackets only if it has one. | Every query | About 3% |
| Whether a call's address is hidden is decided with the rules. A visit's unchanged name is not copied. | Pieces | About 2% |
| A code that is a number is not printed. A span that ends in a local parent's flags is not scanned as a relay. | Stock spans | About 6% of what was left |

**The changes were not timed one by one.** A release build took 4 to 14 minutes on the crowded machine, so the last column is read from profiles. The loads separate them in part: the lab's spans gain only from the first and fifth rows, and an unflagged stock span from none of the first, third or fifth.

A secret can begin in a template's constant and end in a value, as `?tok` and `en=7` do, so the two are joined for the search. Arrays, maps, links, and URLs past a template's 64th field still get the full search. Two seeded tests compare the shortcuts with that search.

## Results

These are µs a visit, with 0.7.0 and this change side by side on two busy cores, three times. Each run had a pool of 64 MiB and 10 measured seconds, and checked every flagged trace for its spans and for a planted secret.

| Load | 0.7.0 | Now | Ratio |
| --- | --- | --- | --- |
| Quiet, HTTP spans, `init`'s rules | 11.5, 11.1, 10.9 | 5.0, 4.7, 4.7 | 0.43, 0.43, 0.43 |
| The same, 5% flagged, with roll calls | 14.6, 15.3, 16.2 | 7.8, 7.9, 8.6 | 0.53, 0.52, 0.53 |
| The same, all flagged | 61.6, 64.4, 68.7 | 32.8, 33.6, 37.0 | 0.53, 0.52, 0.54 |
| Stock SDK, quiet | 19.3, 19.0, 16.8 | 11.4, 11.1, 10.2 | 0.59, 0.58, 0.61 |
| The lab's spans, no rules file, all flagged | 35.6, 33.2, 32.2 | 25.1, 23.9, 23.2 | 0.71, 0.72, 0.72 |
| The lab's `storm` on 12 hosts, in cores, by an earlier build | 0.26, 0.26, 0.28 | 0.23, 0.22, 0.23 | 0.88, 0.85, 0.82 |

**The storm misses its aim of 0.55.** Its profile is flat: the kernel takes 13%, the allocator 7%, copying 5%, and no function of ours over 3.2%. The lab's own polling of the agents' HTTP is about 4%, without its share of the kernel's.
The third storm failed its gate on the p99 wait, with 7.5 s against 6.9. It shared two cores with another whole cluster, and the machine's load was over 130. No storm ran on 200 hosts. Its build lacked the last change above, and still had the rates' short scan that was taken back.

What is left to try, in the order of the profiles:

1. A piece's records are parsed three times: to learn hidden values, to copy them, and for the facts and the digest. One pass could do all three until it meets a span that does not pass.
2. A span with a status code is decoded again for its digest. `Template::decode_only` can spare that too.
3. A stock request's outcome is scanned twice, for the rates and for the judge. Finding its template is 14% of its cost.
4. A quiet agent's largest parts are copying and indexing (22%), folding (8%) and open visits (7%).

## Wrong guesses

- The first profiles showed the agent decoding inline spans, as though the SDK could not learn HTTP spans. It can, but 30 routes took it between 10 and 25 s. The benchmark now has a lead-in at its rate.
- Having the rates stop their scan at a span's times broke eight tests, whose spans have their kind after those. Protobuf promises no order, so it was taken back.
- The agents' memory seemed to double in the lab. The program lay on tmpfs, where its pages count as shared memory. From a disk it was 153 MiB, as before.
- A build with no LTO and `incremental` on was half as slow again, and its profile was full of iterators that the real build inlines.
