# Skimming blocks

## The problem

[Quick filters](quick-filters.md) left a filter that nothing narrows at 30 to 58 µs of CPU a trace, against an aim of 15 µs.

**The scan now costs about a third less, and the aim is still missed.** Most filters take 15 to 19 µs a trace in a storm's large packs, 20 to 28 µs at 1,000 traces a second,
and 38 to 51 µs at 200 a second.

## Looking for a wrong answer

Three new seeded tests compare rows with OTLP, and check that the index rules out no match. They try the edges of each type (NaN, infinities, 2^53 + 1, long strings of digits),
revisions that are spread over blocks, and the stored packs of 0.1.0 to 0.5.0. They found nothing.

## The profile and the floor

A node with a release build took 28 µs a trace on a busy Xeon, with 19 traces in a block and about one block in a pack.

| | share | needed? |
| --- | --- | --- |
| zstd | 13% | Yes, in this format |
| The words' codes to text | 12% | Yes, since layouts and constants are in the text |
| Rows, heads and the listing | 17% | Each code must be stepped over. Few need be kept |
| Testing | 14% | |
| Checksums, clearing and copying buffers | 16% | One checksum, and one pass over the bytes |
| The kernel | 8% | One read for a megabyte. It made three for a pack: the head, the note and the blocks |

Decompressing and checking a block is about 34,000 instructions a trace, and its words 14,000. That floor is about 5 µs with 19 traces in a block.
With five traces in a block, zstd and the checksum alone took 9 µs, since every block builds its own tables.

## Designs

| | verdict |
| --- | --- |
| **Skim: keep only the fields that the filter wants** | Built. A selection for each layout is made once a search. IDs and times are read only for a filter that uses them. |
| **Read whole packs, a megabyte at a time** | Built. It replaces reading each commit's head and then its blocks. A pack with few candidates is not read, and they are looked up by ID. |
| Columns, made by the store's later pass | Not built. Only columns could reach 4 µs. They would store the IDs, which are most of a trace's bytes, a second time, and that pass also runs in a storm. |
| Layouts outside the text, so that a filter can skip it | Not built. It changes the format and the coordinator's work, and does nothing for patterns. |
| Deciding once for each distinct string | Not built. Constants are already decided once for each template, and all testing is 14%. |

## What each change gained

In memory, under Valgrind, for `request.id^=z` with 19 traces in a block:

| | thousand instructions a trace |
| --- | --- |
| Before | 143 |
| The words' decoder finds a window's codes first, with masks | 127 |
| Skimming, with strings left where they are in the text | 110 |

Opening a whole block, as reads by ID and the term index do, went from 117,000 to 99,000, and from 157,000 to 148,000 with five traces in a block.
In time, that was from 11 or 12 µs to 10 or 11, and from 17 or 18 to 16 or 18.

A relation now sorts a trace's spans only if both its sides have a span. With skimming, `{kind = internal} > {kind = client}` went from 17 or 18 µs to 12 or 14 in memory.
Reading whole packs was not timed alone. In memory the other changes gain 10 to 25%, so I take it to be the rest.

## On a quiet machine

`cargo bench -p backtrail-api --bench filters`, with cb1c3dd3's store nodes and the new ones in turn, three times each, on 32 cores of an AMD EPYC. The three stores ran side by side on separate cores.
Every answer was checked. Figures are µs of CPU a trace, least to greatest. The last five filters were first run here.

| | 4,000 traces at 200 a second, three nodes | 20,000 at 1,000, three nodes | 100,000 at 6,000, one node |
| --- | --- | --- | --- |
| `request.id^=z` | 61–65 → 39–42 | 33–37 → 22–25 | 21–23 → 15–18 |
| A pattern in a statement | 64–65 → 42–46 | 32–37 → 20–23 | 20–24 → 16–17 |
| A child, where one side has no span | 67–70 → 44–45 | 36–42 → 22–24 | 25–28 → 17–19 |
| A count by kind | 49–52 → 30–34 | 28–30 → 20–22 | 28–32 → 18–21 |
| A pattern in the name | 65–71 → 42–46 | 31–40 → 22–25 | 22–24 → 16 |
| A pattern in the resource | 58–67 → 38–45 | 28–33 → 20–22 | 20–24 → 13–15 |
| Three conditions on one span | 61–72 → 42–51 | 36–38 → 24–28 | 25–31 → 19–22 |
| A descendant, where both sides have spans | 66–82 → 44–50 | 38–39 → 27–30 | 28–35 → 21–23 |
| A pattern or a count of children | 69–83 → 50–60 | 39–43 → 30–36 | 34–42 → 28–32 |
| Storing a trace | | 324–371 → 300–355 | 23–25 → 22–25 |
| A read by ID | 930–1,140 → 940–1,020 | 1,030–1,290 → 1,130–1,430 | 2,700–3,000 → 3,800–4,000 |

- One of cb1c3dd3's small stores panicked and has no figures. Its message was not kept.
- A node begins to measure its extremes ten seconds after the load, and that CPU is counted in whichever row is running. The new nodes finish their searches sooner, so it should fall on their reads
  by ID, and on the old nodes' last filters. That would explain the last cell, since opening a block takes fewer instructions. No run has confirmed it.

## Wrong guesses

- I expected most of the gain from skimming. It removed an eighth of the instructions, and mispredicted branches did not fall: stepping over a field costs the same branches as keeping it.
- A build without LTO showed 12% in `memmove`, and 37 µs where the release build took 28. The earlier figures are from such a build.

## What is left

A calm store's small packs cost the most, and no reader can change that. Joining them into large blocks or columns in a calm node's later pass would, at the price of a second copy.
