# A gateway's failure for a browser fired nothing under the page's request

**Found by** a tester's reading.

**Cause.** A proxy's client span with a request above it on the same agent passed for a sidecar's call. A browser's spans lie under the request for their page, and a Collector can bring all three to one agent.

**Fix.** A span whose parent is a device's is a request, whatever lies above that. It costs nothing.

**Test.** `a_gateways_failure_for_a_browser_fires_though_the_pages_request_lies_above_it`.
