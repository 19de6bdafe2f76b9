# Two waits that remain (open)

| bug | found by | cause | what was done | test |
| --- | --- | --- | --- | --- |
| Beside a failed job whose million messages are being consumed, other traces wait up to 6 s. On a crowded machine 2 and 5 of 80 missed their 10 s. | A tester of collection | The verdict is linear, but is made in one piece, on a thread that other traces share. | Matching in the calls' order made it quicker. Dividing it was not tried. | `known_issue_no_turn_of_a_giants_verdict_grows_with_its_size` |
| A trace that ran only on a host with a narrow link is stored after its 10 s. | The history check, `agent-slow-dead` seed 901 | Not known. Its offer may itself be stuck on that link. | Nothing. | None. With a scripted host that answers 15 s late, a revision came in time. |
