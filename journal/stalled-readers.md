# Readers that stop reading

A client that asks for a large trace and then reads nothing is ordinary: a suspended laptop, `curl | less`, a proxy whose own client
has gone. A node used to send at most eight traces of over 50,000 spans at once, and a stalled client kept its place for ever. Smaller
answers had no limit at all.

The figures are for one stored trace of 100,001 spans (48 MB as JSON), on a busy machine, one run each. The stalled clients send a
request and never read. One real reader comes 3 s later. The node takes about 100 MB before they come.

| stalled clients | 0.3.0: the real read | its memory | now: the real read | its memory |
| --- | --- | --- | --- | --- |
| 8 | 503 after 10 s | 196 MB | 0.35 s | 169 MB |
| 200 | 503 after 10 s | 1,103 MB | 0.33 s | 400 MB |
| 1,000 | 503 after 10 s | 4,646 MB | 1.24 s | 430 MB |

## The design

A write timeout alone is not enough. It has to be long enough for a slow link, so for 30 s the stalled clients would still hold every
place, and a client that retries would hold one for good. The timeout is there, but only to close connections.

- **Answers reserve bytes, not places.** One budget covers traces of every size.
- **Need evicts, not time.** A stalled client keeps its answer while nobody wants the memory. When somebody does, one second without
  taking 64 KiB is enough to lose it. A client that is reading is never evicted, since two slow readers would then cut each other off
  for ever.
- **The newest waiter goes first.** In order of arrival, a real reader behind 200 stalled ones waits a second for each budgetful of them.
- **A task owns the answer.** The HTTP library polls a body only when the socket has room, so a stalled body cannot free itself. The
  task passes on copies of 64 KiB, and ending it frees everything else.

## Wrong guesses

With the budget alone the real read succeeded, but 200 clients still took the node to 891 MB. Every request opened the trace's seal
before it asked the budget, since the seal says how large the trace is.

| step | memory with 200 stalled clients |
| --- | --- |
| The budget | 891 MB |
| At most 24 large blocks load at once, and a waiting answer drops a large seal's spans | 739 MB |
| 8 in place of 24, on the guess that idle threads kept freed pages | 630 MB |
| 16, and a waiting answer also drops the seal's skeleton | 400 MB |

The allocator was a small part: making it return pages at once changed nothing (762 MB against 751). The clue was that memory stopped
growing near 80 clients, which is the 64 that may wait and those that fit in the budget. Each waiter held the skeleton, which only
coordinators read.
