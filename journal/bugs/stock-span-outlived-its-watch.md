# A stock SDK's span arrived after its watch

**Found by** three testers: of verdicts, of agents and coordinators, and of the connectors. A visit began inside the watch, and its
span was exported after it: 4.8 s later, 30 s later, or as the root of an 80 s request. No revision had it.

**Cause.** The watch was tested when a record arrived, and ended after 60 s. A stock SDK tells of a span only after its end.

**Fix.** A host with an exporter keeps each watch until a new round needs its room. In the default pool that is the last 4 million
traces: about 50 minutes at 1,500 a second, and one minute in a full storm. Past that the span is lost, and the revision's `no_counts`
gap for the host is all that says so.

**Test.** `a_host_with_an_exporter_watches_for_as_long_as_it_has_room`.

**Cost.** On such a host the table's index grows to its full size without a storm.
