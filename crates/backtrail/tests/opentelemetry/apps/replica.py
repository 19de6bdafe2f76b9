"""A replica under gunicorn that knows nothing of Backtrail. It runs a query, and then does what `THEN` says.

It prints each span that it has ended or is sure to end, as `span <trace ID> <span ID>`.
"""

import ctypes
import os
import signal
import time

from flask import Flask
from gunicorn.app.base import BaseApplication
from opentelemetry import trace

SET_PARENT_DEATH_SIGNAL = 1
THEN = os.environ["THEN"]
app = Flask(__name__)
tracer = trace.get_tracer(__name__)


def log(span):
    context = span.get_span_context()
    print(f"span {context.trace_id:032x} {context.span_id:016x}", flush=True)


@app.get("/")
def serve():
    with tracer.start_as_current_span("query") as query:
        pass
    log(query)
    if THEN == "die":
        os.kill(os.getpid(), signal.SIGKILL)
    log(trace.get_current_span())
    return "", int(THEN)


def post_worker_init(worker):
    ctypes.CDLL(None).prctl(SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    print(f"listening 127.0.0.1:{worker.sockets[0].getsockname()[1]}", flush=True)


class Server(BaseApplication):
    def load_config(self):
        self.cfg.set("bind", "127.0.0.1:0")
        self.cfg.set("post_worker_init", post_worker_init)

    def load(self):
        return app


if THEN == "flood" or "FLOODS_FIRST" in os.environ:
    # Ever smaller spans leave no room for any record, in a ring that no agent reads.
    for size in [1 << 20] * 64 + [1 << 15] * 1024 + [1 << 10] * 2048 + [0] * 4096:
        tracer.start_span("filler", attributes={"text": os.urandom(size)}).end()
if THEN == "exit":
    print("listening nowhere", flush=True)
    job = tracer.start_span("job")
    job.set_status(trace.StatusCode.ERROR)
    job.end()
    log(job)
    # As the workers of multiprocessing and Celery do, it skips the SDK's shutdown.
    os._exit(0)
if THEN in ("idle", "flood"):
    for span in (jobs := [tracer.start_span("dies"), tracer.start_span("ends")]):
        log(span)
    signal.signal(signal.SIGUSR2, lambda *_: (jobs[1].end(), os.kill(os.getpid(), signal.SIGKILL)))
    print("listening nowhere", flush=True)
    while True:
        time.sleep(0.05)
Server().run()
