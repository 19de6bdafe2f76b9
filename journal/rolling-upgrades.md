# Rolling upgrades

## The problem

Every release up to 0.5.0 stopped the store and emptied every pool, so nobody could try one on a few hosts first. Each format had one exact number, and
all were postcard, which is positional. Between 0.4.0 and 0.5.0 alone, links went from version 5 to 9, store calls from 4 to 8, and the pool from 10 to 15.

## Choosing an encoding

`encodings/` times six encodings on copies of the busiest messages. Each cell has the bytes, and the nanoseconds to write and to read: the best of 200 runs of 1,000.

| | postcard | postbag, slim | postbag, full | MessagePack with names | minicbor | bilrost |
| --- | --- | --- | --- | --- | --- | --- |
| A piece's label | 25; 34 + 26 | 29; 198 + 332 | 157; 742 + 1,170 | 144; 80 + 242 | 26; 29 + 61 | 22; 22 + 34 |
| Ask | 55; 41 + 50 | 63; 528 + 1,112 | 136; 574 + 1,585 | 149; 94 + 169 | 63; 17 + 44 | 66; 45 + 49 |
| Roll call of 1,250 | 6,270; 101 + 105 | 6,275; 234 + 310 | 6,324; 367 + 548 | 6,321; 70 + 151 | 6,275; 55 + 106 | 6,271; 73 + 112 |
| Its answer | 19; 32 + 32 | 25; 159 + 381 | 156; 481 + 854 | 145; 71 + 130 | 21; 21 + 63 | 18; 24 + 23 |
| A seal's evidence | 230; 134 + 255 | 249; 961 + 3,008 | 518; 2,084 + 4,996 | 493; 169 + 615 | 238; 134 + 282 | 260; 205 + 544 |

The first guess was postbag, which is postcard made extensible. It takes 8 to 18 times the CPU on small messages. minicbor and bilrost are about as quick as postcard, for
up to 20% more bytes. But they need a second derive and a number on each field of about 200 types, and copies of openraft's, while serde stays for JSON and for released data.

Tags also do not solve the hard part. A replica that skips a field applies an entry differently from one that reads it. So an entry's writer must leave out what any replica
lacks, whatever the encoding. Once writers can do that, positional bytes can grow too, as they do in Kafka's protocol.

## The design

- **One `Version`** numbers all formats. A field marked `Since::<N>` is written and read only from version N on. Serde gives a field no context, so the version is a thread-local that each
  frame, pack and entry sets. Links, packs, skeletons and the journal gain no byte, and a Raft entry gains three. The same mark reads 0.5.0's data without a copied struct.
- **Calls to the store are MessagePack with names,** since a call is encoded before its reader is known, and may be relayed.
- **A raise takes two layouts.** With one, a node could log a new entry before it had saved the layout, and an older program would then open that log. The first layout makes each folder
  refuse older programs, and the second lets the version be written.
- **A pool follows the cluster version,** in its journal and block by block, and its header holds its parts' lengths. The other design, not built, was a file of pinned records that a stopping
  agent hands over. That needs no code for the last release's blocks, but loses all unflagged history, and everything after a kill.

## What it costs

An idle tier of 3 coordinators and 6 store nodes, with 20 hosts, mostly exchanges statuses. The machine was crowded, and the later builds have other changes too.

| Calls | Between nodes | Store nodes' cores |
| --- | --- | --- |
| postcard | 0.7 MB/s | 0.18, 0.19 |
| With names | 1.5 MB/s | Not measured in a release build |
| With names, and LZ4 from 512 bytes | 0.6 MB/s | 0.19, 0.24 |

On the busy path the encoding is unchanged, and each message that is read sets and restores the thread-local. That was not timed by itself in a storm.

## Checking it

`.ci/upgrade` builds the feature `next-version`: version 11, with one more field in each host's status, and other numbers in packs, skeletons and pool blocks. It rolls a loaded cluster forward, back
and forward, raises the version, tries the older program in each role, and judges the history. Its first form passed while proving less than it seemed to: a loaded coordinator takes 9 s to stop,
so the load had ended before the raise. It now fails if that happens.

The golden tests make their own samples, since hand-written ones would miss new variants. They showed at once that MessagePack reads `Some(())` as `None`. No call holds one.

## Limits

- A new variant of a nested enum, such as a gap's reason, is safe only if its writer checks the version. A link leaves out a message that its version lacks, and a Raft proposal is refused.
- Facts, digests, index rows and the pool's sets of hashes carry no version. They can change only through their own flags.
- The tests see bytes, not meaning. A release that applied an old entry in a new way would split its replicas.
