# A batch that was sent before and after its pod was known was stored twice

**Found by** reading, when pods' names were added.

**Cause.** The agent adds a pod's names to a resource as its spans arrive. A span's identity includes its resource's keys, so the named copy and the bare one were two spans.

**Fix.** The names that an agent adds are no part of a span's identity. The agent writes each such pair with its value before its key, which protobuf allows, and the identity skips those pairs.

| Other option | Why not |
| --- | --- |
| The OTLP port remembers how it named a batch | An exporter resends when its agent has restarted, or to another agent. |
| The identity skips every `k8s.*` name | Proofs hold identities. A trace that is revised across the upgrade would count each span twice, which could hide a missing one. |
| A further attribute marks the added ones | Every reader and backend would show it. |

**Cost.** A read keeps the first copy, which may be the one with no names.

**Test.** `a_span_that_is_sent_before_and_after_its_pod_is_known_is_one_span`.
