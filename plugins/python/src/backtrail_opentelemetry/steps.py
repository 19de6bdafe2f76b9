"""A streamed body, which Flask, Django, Falcon and Pyramid make only after their request's span has ended."""

import contextlib
from collections.abc import Iterator

from opentelemetry import context as contexts
from opentelemetry.context import Context
from opentelemetry.trace import Span, set_span_in_context


class Steps:
    """Makes the request's span current for each step of a body, and for none of the server's work between them."""

    def __init__(self, span: Span) -> None:
        self._span = span
        self._context: Context | None = None

    @contextlib.contextmanager
    def step(self) -> Iterator[None]:
        if self._context is None and self._span.is_recording():
            # Its instrumentation still keeps it current, and will detach it.
            yield
            return
        token = contexts.attach(set_span_in_context(self._span) if self._context is None else self._context)
        try:
            yield
        finally:
            # A span of the body's own may stay current from one step to the next.
            self._context = contexts.get_current()
            contexts.detach(token)
