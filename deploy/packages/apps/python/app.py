from opentelemetry import trace

with trace.get_tracer("app").start_as_current_span("GET /", kind=trace.SpanKind.SERVER) as span:
    span.set_status(trace.StatusCode.ERROR)
