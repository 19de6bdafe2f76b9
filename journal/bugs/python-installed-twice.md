# Instrumenting Python a second time crashed gunicorn

**Found by** a tester of the clients, with real frameworks.

**How it showed.** A `post_fork` hook called `initialize()` under `opentelemetry-instrument`. `Flask(...)` then raised a `KeyError`, and no worker booted.

**Cause.** Each `install` patched every library again, and the second round read its settings from the first round's wrapper.

**Fix.** A process has one processor, and patches libraries once. The same provider again changes nothing. Another provider joins that processor, whose link runs until the last provider is shut down.

**Test.** Both cases of `test_a_second_install_records_each_span_once` failed without the fix.

**Cost.** With two providers, every span passes through the SDK's span processors.
