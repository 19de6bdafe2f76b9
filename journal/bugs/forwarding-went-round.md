# Forwarding that reached an agent stored each span again and again

**Found by** a tester of the connectors.

**How it showed.** With `--forward-to` aimed at an agent, or at a Collector that also exports to one, a trace of one span had 27 spans in 27 revisions after 28 s.

**Cause.** Forwarding adds the revision's number to the resource, so each copy was a new span, and made a new revision to forward.

**Fix.** The OTLP intake rejects the spans of a resource that has `backtrail.verdict`, with a partial success that names the setting. The forwarder counts them and shows that message. They fire nothing and leave no gap, since the trace has them already.

**Not built.** Leaving such spans out in the forwarder would end the loop only after one round of duplicates.

**Test.** `spans_that_a_store_forwarded_are_not_taken_in_again`, which failed without the fix.

**Cost.** One cluster can no longer forward to another's agent, which the manual never offered.
