"""A hop that knows nothing of Backtrail. `/a/b` calls `a` with `/b`; the last hop fails, and echoes its headers."""

import requests
from flask import Flask, request
from opentelemetry import trace
from werkzeug.serving import make_server

app = Flask(__name__)


@app.get("/")
@app.get("/<path:route>")
def hop(route=""):
    for _ in range(int(request.args.get("spans", 0))):
        padding = "x" * int(request.args.get("bytes", 0))
        trace.get_tracer(__name__).start_span("work", attributes={"padding": padding}).end()
    if not route:
        return {name: request.headers.get(name) for name in ("traceparent", "tracestate")}, 500
    response = requests.get(f"http://{route}", timeout=30)
    return response.content, response.status_code


server = make_server("127.0.0.1", 0, app, threaded=True)
print(f"listening 127.0.0.1:{server.port}", flush=True)
server.serve_forever()
