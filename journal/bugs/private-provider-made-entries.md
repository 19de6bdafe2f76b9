# A library's private provider got healthy requests stored as errors

**Found by** a tester of the clients, with real frameworks.

**How it showed.** A request survived a 404 under a library's own span, and answered 200. 10 of 10 were stored as errors, in Python and in Node.

**Cause.** A parent of another provider had no place, so its child began a visit, which counted as an entry. A call straight from such a parent was not counted at all.

**Fix.** An outlet lists its open visits by trace. A local span with no place gets one in an open visit of its trace. Walking up the parents would not do, since a span knows only its parent's IDs.
A visit that began under that same span is passed over, so that jobs under one hand-made parent are each still judged. With no visit around it, a client's or producer's span begins one but is not judged, as with a stock SDK.

**Test.** `test_work_under_the_spans_of_a_private_provider_stays_in_its_requests_visit`, and its twin in Node, failed without the fix.

**Cost.** One insertion and one removal in a small map for each visit.

**The same kind.** Another tester found untrue gaps under a pickled or spread copy of a span's context, which has no place either. This fix covers that while the visit is open.
Afterwards nothing led from the copy to its visit. A pickled context now carries the visit's ID, in an object that an older plug-in takes for no place. Only the same process and its forks use it.
The work's span is still judged, as it was, so no failure is lost: `test_late_work_under_a_copy_of_a_spans_context_names_its_visit`.
A table of ended visits was rejected. It could match only by trace, and so would take another host's span for its own and hide a missing caller.
In Node a spread copies the visit under a symbol. A context that is rebuilt from its IDs has nothing: `late_work_under_a_context_from_its_ids_names_its_visit`.

**Since then** a context's JSON has its visit's ID: see [Node's boundary](../node-reports-who-ended-a-response.md).
