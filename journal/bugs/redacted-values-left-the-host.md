# Redacted values left the host, and redaction changed the cause

**Found by** a tester of reads.

**How it showed.** A redacted address was in the cause, a gap and the kinds of failure. A redacted exception came back as the status message and the
trigger's label. A member of a map escaped `user.email`, and `EMPFÄNGER.NAME` escaped its lower-case rule. A redacted `service.name` left as the
source's service. With `http.*` redacted, a callee that answered 503 was `missing`.

**Cause.** Only the attributes of spans and sources were rewritten, by their innermost key, in ASCII case. Every copy that Backtrail or an SDK makes of a value
went as it was. The digest then read the redacted span, and took the mark for a value.

**Fix.** The redactor matches dotted paths and folds case by Unicode. It hides a status message that the rules cover or that repeats a hidden value, and labels
are made from the redacted span. Calls' targets and service names leave as keyed hashes, which a coordinator matches against its roster. The digest gets a failed span's
original, and a span that failed by a hidden code gets the error status. Reading for other copies found one more: a receipt's visit ID was a plain hash of the whole span.

Leaving a hidden name out was the first plan. Then a cause has no callee to name, and changes from `missing` to `failure`, so the name is an alias.

**Tests.** `a_redacted_value_is_in_no_byte_that_a_link_carries` plants a marker in each place, with and without its rule.
`a_redacted_value_is_in_no_answer_and_no_file_of_the_store` does so on a cluster, and checks the gap and the causes.

**Cost, and what is left.** Rules that hide `exception.message` now hide every status message. A call's record does not say which attribute its address came from, so hiding
`url.full` alone makes it an alias in gaps. `tracestate` is not an attribute, and no rule covers it.

**Names.** A span named `GET /users/ada` still gave away a hidden `url.path`: in the span, the trigger's cause, the digest, and the sketch of every request, flagged or not. So did an event
whose message repeats a field. The repeated part is now an alias. `[redacted]` was ruled out, since operations would share one threshold and one kind of failure.
A name can now differ between two copies, so it moved from the identity's frame to its values. Identities that were stored under the former hashes are read as absent.
With redaction on, each request's attributes are searched once more; that was not timed. Tests: `a_redacted_value_does_not_leave_in_a_name`,
`a_span_is_the_same_one_whether_or_not_its_names_are_redacted`, `an_identity_that_was_stored_under_the_former_hashes_doubles_no_span`.

A tester of the fix found the path again in ASGI's `GET /users/ada http send`, and in the span that fails a request late. Neither has the request's attributes. A path in an internal span's name is now an alias,
and the late span has those attributes: `a_hidden_path_does_not_leave_in_the_name_of_an_internal_span_that_lacks_it`.

That tester also showed that an alias inside a visible route gave its value away, and that a path leaked from its first space on: `a_visible_route_stays_whole_and_a_hidden_path_goes_with_its_spaces`.

A tester of the clients found `GET /users/lovelace` beside a hidden `http.target` of `/users/lovelace?tab=1`, since WSGI names a span by the decoded path, and values were looked for whole. A hidden URL's path is now looked for too,
and a span with a hidden path has none in its name but its route: `a_hidden_path_does_not_leave_in_another_form`.

That tester's hand-made spans also leaked a value in capitals and with escapes. Both sides are now compared without those: `a_hidden_value_does_not_leave_in_another_spelling`. A value that is cut short, hashed or otherwise encoded cannot be told.

**Unfinished visits.** A visit that is running or has crashed has a name and no attributes. Making an alias of every such name would hide the operation of every crash and hang. So the agent learns which names
ended with nothing hidden in them, and only those leave. With redaction on it decodes each visit's top span for that, which about doubled an agent's CPU in one short run of unflagged Rust traffic. An operation that has not yet ended once under this agent, or that is renamed before it ends, is an alias in a crash or a hang.
Tests: `a_redacted_value_does_not_leave_in_the_name_of_an_unfinished_span`, `an_unfinished_visit_keeps_a_name_that_a_finished_one_has_shown_to_be_plain`.

**Other spans.** A pin now reads its records for their hidden values before it sends them, and keeps the hashes. With redaction on, a flagged trace's newest 512 KiB are decoded twice. A set for the whole host was ruled out, since it would
decode every span of every request. Test: `a_redacted_value_does_not_leave_in_another_span_of_its_trace`.

Testers of that fix found two faults in it. A name that gained a second alias between two revisions made its span two, so an identity now takes a name with an alias into its mask alone:
`a_span_is_the_same_one_after_its_name_has_gained_a_second_alias`. And `'%ada'` was read only as an escape, and is now read both ways: `a_percent_sign_before_a_hidden_value_is_no_escape`.

**Escapes.** A review suspected, and a test confirmed, that a value which was percent-encoded twice leaked. A tester of the clients found at the same time that one layer of backslashes was enough, as in Python's `KeyError` and `json.dumps`: backslashes were dropped and not decoded, so `\n` and `\u00e9` matched nothing.
A text is now read before and after each layer of either kind, in every order. One with over 32 readings, or over 1 MiB of decoded ones, is hidden whole. Comparing only the fully decoded forms was ruled out, since `%25ada` then loses its `ad`.
Test: `a_hidden_value_does_not_leave_however_often_it_is_escaped`, of whose 18 spellings 16 leaked.

**Resources and triggers.** The hidden values of a resource and a scope are now learnt like another span's: by a pin, and by the judge, once for each source. A new pending trigger has its pin read the trace, and loses the values that it repeats from its name and label.
That is done once, when it fires, since a stored note is matched by its cause. It costs a hash of the resource for each request, and the reading of a trace that may then be refused; neither was timed.
Tests: `a_redacted_value_of_a_resource_or_a_scope_does_not_leave_in_a_name_or_a_message`, `a_redacted_value_of_another_span_does_not_leave_in_a_trigger`.

A tester of that fix found the street of a hidden address in a label. The label was searched, and it had already lost the words with digits, so the value was not whole there. The message that it was made from is now searched too:
`a_label_keeps_no_word_of_another_spans_redacted_value`.
The next tester got a name out of it with a Cyrillic value of 223 bytes, which JSON's escapes stretched past the 512 bytes that are kept of the message. Keeping 8 KiB could have cost 512 MiB while SDKs' triggers are awaited.
So a message that is cut there, and has a `%` or a backslash, now gives no label if the trace has any hidden value. The same test has that case, and failed on it.

**Values that are cut short,** as by pydantic or Node's `inspect`, are now found in their own span, where the text shows the cut or keeps 64 bytes. Any common start of 8 bytes was ruled out, since a hidden statement would
hide the name `SELECT orders`, and a hidden path every other. A trace's other values are kept as hashes, which cannot show a part. Test: `a_hidden_value_that_is_cut_short_does_not_leave_in_its_own_span`.

**Still open.** A duration leaves for every request, so to hide its children's values the agent would decode every span of every request: `known_issue_a_redacted_value_of_another_span_does_not_leave_with_a_duration`.

**Still open, with no fix.** An agent cannot hide a value that it has not seen, and a value must not go to another host to be looked for. Holding a running trace back until its last span would lose hangs.
See `known_issue_a_name_does_not_repeat_a_redacted_value_of_a_span_that_has_yet_to_end`.

**Strict redaction.** `allow_names` needs no search: it hides every message and stack trace, and makes an alias of each name that is neither its span's route nor listed. It is not the default, since every
cluster from `init` redacts credentials, and all would then lose their error messages and the names of their inner spans. It trusts `http.route`, and does not cover a copy in another attribute.
Test: `strict_redaction_lets_no_message_and_only_routes_and_allowed_names_leave`.
