# The trace view selected the wrong span, and showed one trigger

**Found by** a tester who used the page in a browser on the demo.

| how it showed | cause | fix |
| --- | --- | --- |
| A crash's cause selected the first row. | A visit whose process died has no span, and the page looked for a gap under the cause's span. | The host's `crashed` gap stands for it. |
| Of two spans with one ID, the cause and the address selected the first. | Both looked a span up by ID alone. | The cause also matches name, service and host. The address gains `row`. A span that the revision lacks gets a message. |
| The critical path was that of an orphan. | It began at the earliest root. | It begins at the root that is the request's entry. |
| "Kept because" had only the first trigger. | The others were in a tooltip. | Each has a line. |

**Tests.** The first four in `crates/api/web/test/trace.test.js`. Each failed on the old page.

**Cost.** None.
