# Handing over a lost history

## The problem

A node that went back to its days alone, unnoticed, acknowledges traces. When the newer nodes return their history wins, and those traces were only in the folder that the operator is told to empty.

## Options

| option | result |
| --- | --- |
| The lone history wins | It loses what the grown cluster stored, which is usually more. |
| A command that merges a folder | The operator has to know of it before emptying the folder. |
| Send the packs again as they are | A seal names its base only by number. A second revision would land on the other history's first, with a verdict that rests on spans which that lacks. |
| **Send each pack with the places that may be written** | Chosen. A trace whose seal loses is left out of every later pack. Decrees follow in the log's order, so no doubt is dropped. |

The node stops serving, but keeps answering polls: the returning voters cannot elect a leader until they have heard it. It sends all that has not expired, since repeats change nothing and the point of the fork is not known.
That makes its exit as slow as a copy of its disk. If it fails, its last message says to start it once more.

## What turned up on the way

A lone node that was rolled back leads the same term again. If the other history had written more in that term, it holds every ID that the node used, and the check for a fork passes. The node would then keep other entries than its
fellows under the same IDs. This came from reading. A sole voter now also compares the date of its last dated entry. If the others have already purged that position, the fork still goes unseen.

## What is left

A trace that both histories stored keeps the winner's revisions. Appending the loser's as later ones was worked through and not built: a revision includes the spans of all before it, so each span that both collected would appear twice.
Merging needs the spans and the skeletons, which only a coordinator can read. `known_issue_a_trace_that_two_histories_have_stored_keeps_the_spans_of_both` shows it.

**Test.** `what_a_node_stored_after_an_unnoticed_rollback_survives_the_return_of_the_others`.
