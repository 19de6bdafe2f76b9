# A rejected span left no gap, and one bad JSON value cost its batch

**Found by** a tester of the connectors.

**How it showed.** A span of 17 MiB, one with a short link ID and one with a resource over 1 MiB were dropped, and their traces had "nothing known to be missing".
A JSON span with a number for its name got its batch a 400, and 100 failed requests were lost. A batch under `instrumentationLibrarySpans` got 200 and kept nothing.

**Cause.** Intake counted a rejection, and did not tell the agent. One pass parsed the whole JSON. The old key was an unknown field.

**Fix.** A batch lists its rejected spans, each with its short fields. The agent marks the trace as evicted and runs the trigger rules on those fields. JSON that fails is parsed again, span by span.
The first pass stays as it was, because isolating a span needs valid UTF-8 and intake keeps text that is not. The old key is read in JSON, and as field 1000 in protobuf.

Reading for the same mistakes found two more. A span whose source had no room in the pool left a gap but fired nothing. A number for a scope's version still cost the batch, and is now kept as text.

A reader of the fix found that one bad attribute dropped them all from what the rules see. A span that failed by its HTTP code then fired nothing, and its label could come from a status
message that repeated a redacted value. Attributes are now kept one by one, and a rejected span's message gives no label.

**Tests.** `a_rejected_span_shows_the_rules_its_good_attributes_and_no_status_message`,
`a_failure_fires_though_its_source_finds_no_room`, `a_number_for_a_scopes_text_is_kept_as_text`,
`a_rejected_span_costs_no_other_leaves_a_gap_and_still_fires`, and `every_mark_of_failure_fires_and_is_an_error_in_search_and_in_jaeger` for the old key.

**Cost, and what is left.** A batch with a bad value is parsed up to three times, and its invalid UTF-8 is replaced. Any other bad value in a resource or scope still gets 400.
