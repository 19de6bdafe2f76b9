# Panels of the page ignored the search, or lagged behind it

**Found by** a tester who used the page as a new user would, on `up --demo --incidents`.

| It showed | Cause | Fix |
| --- | --- | --- |
| *Search the hosts* kept the newest requests when asked for a past minute, and ignored the class. | It sent only four of the filters. | It sends the range. With a filter that hosts cannot test, it offers the search without that filter. |
| "The last minute's requests", whatever the hosts held | Fixed text | The result names the hosts whose history is shorter than the range. |
| "None is stored yet" beside a stored trace | The breakdown was refreshed every 20 s. | Under 100 traces, each new one refreshes it. |
| Baselines under "What is going wrong" | Every kind was listed. | They are left out, with a link. |
| Back forgot the key of a count. | Only the input held it. | The address has it. |
| "Changes in latency" did not follow Since. | It asked for the last day's news, whatever the range. | A longer range asks for all thresholds. A slowdown that still lasts is listed whenever it began. |
| "none silent" while traces called a host unreachable | An idle host reports every 10 s, so it is silent only after 15 s. | The tile says "for over 15 s". The delay remains. |

**Test.** `crates/api/web/test/breakdown.test.js`.
