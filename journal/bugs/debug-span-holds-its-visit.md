# A long-lived DEBUG span keeps its visit open (open)

**Found by** a tester of the clients.

**How it showed.** A handler spawned a task in a `debug_span!` that never ends. The handler's own span was never recorded, and the trace
stayed `running`.

**Cause.** `tracing`'s registry closes a span only after its children, and tells a layer nothing when the span's own handles are gone.

**Fix.** None. Ending the parent at a time limit would cut short a real task that waits in a DEBUG child. Filtering such spans out would
lose the tasks that run in them. Releasing the child's hold on its parent would make the registry release it twice, and would change what other layers see. The gap is honest, and the manual says to give such a span no parent.

**Tests.** `a_long_lived_debug_span_keeps_its_visit_open_unless_it_has_no_parent` in `crates/sdk/tests/layers.rs`.
