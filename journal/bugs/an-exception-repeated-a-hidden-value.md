# An exception repeated a hidden value

**Found by** a tester who used 0.8.0 as a new user would. `backtrail trace` printed `[redacted]`, while every read, TraceQL and Tempo's menus had the value.

**Cause.** SDKs write an exception's text three times: in the status, in `exception.message` and in `exception.stacktrace`. Copies were looked for only in the status and in names.

**Fix.** A span that has a hidden value, or whose trace has one on this host, is walked a second time, and each text, bytes value, number and key is searched. Only the copy is replaced, so a stack trace stays readable.

**What was rejected.** Adding the two keys to a list would have left `db.query.text` and every other attribute. Searching the output of the first walk fails too: that walk cuts a URL's key out, so a copy of the whole URL no longer matches, and its other parameters stay.

**Cost.** A span with nothing hidden is not searched, as before. The full search of a text makes 17 bytes for each of its bytes, so a text with no escape is first lowered and tested for each value's first and last eight bytes. A hidden value that is a common word now hides that word in other attributes too: `db.user = "postgres"` makes `db.system` `[redacted]ql`.

This table has an agent's nanoseconds of CPU for a span, before and after all of the fixes to redaction, in three alternate runs of the agent's `cost` benchmark on an idle machine. The medians rose by 6 to 8%, and the ranges mostly overlap.

| Flagged visits | 0.8.0 | After |
| --- | --- | --- |
| 1 in 1,000 | 1,078; 1,084; 1,231 | 1,124; 1,150; 1,171 |
| 1 in 20 | 1,355; 1,384; 1,672 | 1,444; 1,494; 1,560 |
| 1 in 20, from a stock SDK | 2,758; 3,019; 3,069 | 2,949; 3,236; 3,265 |
| 1 in 97, each with a secret | 1,422; 1,438; 1,479 | 1,510; 1,558; 1,724 |

**Tests.** `a_copy_is_hidden_in_every_part_of_its_span_and_of_the_traces_other_spans`, `only_the_copy_is_taken_out_of_a_stack_trace_and_a_number_is_a_copy_too`.
