# Reading a trace

## The span set is made on reading

A revision is its own chunks and seal and those of every revision before it. Exporters resend spans, and a later
revision may bring a piece again, so duplicates must go somewhere. Removing them on writing would make a coordinator
read a million stored spans to add one. The reader does it instead, with a 128-bit hash of each span and its resource
and scope. That is the only state that grows with a trace, and it grows with spans and not with their bytes.

The hash leaves out the agent's name. Two agents can be sent the same batch, and a reader could not tell the copies apart.

Sorting spans would need them all in memory. Stored order is already the same on every replica, and makes revision 1 a
prefix of revision 2, which is all that paging and forwarding need.

## Clients' bytes are made tidy on the way out

Nothing before the reader decodes a span, so anything can be in one. Passing bytes through is not enough even for
protobuf: one invalid string makes `prost` refuse the whole trace, and a `trace_id` inside a span would move it to
another trace. One table of OTLP's fields drives a check, a repair and the JSON writer. Tidy spans are not copied. A
span that loses anything in repair carries its original bytes as an attribute.

The mutation test decodes the output with `prost`, and its first run found that the shared varint reader accepted a
tenth byte that overflows, which `prost` refuses.

## A cut answer must not parse

Breaking the connection marks a failed stream, but a proxy speaking HTTP/1.0 turns that into a clean end, and protobuf
cut between two fields is valid. Writing a deliberately bad field before failing does nothing for a crash. So the last
byte of each piece is held back until the next is ready, and an answer that stops between pieces stops inside a field.

## A deadlock in reading ahead

Bulk reads open 32 traces ahead and share decompressed blocks. The lab's queue and mirror scenarios hung on them. A
future that is waiting its turn in a buffered stream is not polled, so a later trace held a block's cache cell while the
current trace waited for that block for its first revision. The tests' store answered without ever yielding, which hid
it, and my first regression test passed without the fix for the same reason. That store now yields, and all reading
ahead runs in tasks.

## Forwarding has no queue

A queue of its own would need a bound, a disk and a story for a lost node. The shard's log is already all of those, so
the leader reads it behind a replicated cursor.

OTLP says not to retry most errors. Followed here, a wrong token would discard the whole backlog as fast as it could be
read. So only 400 and 413 count against a batch, and only if the backend accepts a request with no spans.

On a demo cluster, with the backend answering 503 for 12 s and a store node killed in that time, all 1,421 spans of 78
traces arrived, none twice.
