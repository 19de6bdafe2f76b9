# An attribute filter in brackets matched every trace in Jaeger's third API

**Found by** a tester of the connectors, as a lead.

**How it showed.** `query.attributes[key]=value`, the form that gRPC gateways use for maps, gave every trace of the service.

**Cause.** That API passes over names that it does not know, as Jaeger does, and takes attributes only as one JSON object.

**Fix.** Any other name that begins with `query.attributes` gets a 400 that gives the right form. Other unknown names are still passed over, since a later Jaeger page may send them.

**Test.** The last assertion of the third API's test in `crates/api/tests/api/compat.rs`, which failed without the fix.

**Cost.** None.
