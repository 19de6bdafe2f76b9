"""Servers that record nothing: an outside API, a proxy that breaks traces, and one that hides an agent's folder."""

import http.client
import secrets
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        """Answers 500 with the request's trace headers. First, `/restart/ADDRESS` calls on under a new trace ID."""
        _, step, *rest = self.path.split("/")
        if step == "restart":
            parent = f"00-{secrets.token_hex(16)}-00000000000000bb-01"
            with closing(http.client.HTTPConnection(rest[0])) as callee:
                callee.request("GET", "/ok", headers={"traceparent": parent, "tracestate": self.headers["tracestate"]})
                trail = callee.getresponse().getheader("backtrail-trail")
        else:
            trail = None
        body = f"{self.headers['traceparent']} {self.headers['tracestate']}".encode()
        self.send_response(500)
        self.send_header("content-length", str(len(body)))
        if trail:
            self.send_header("backtrail-trail", trail)
        self.send_header("connection", "close")
        self.end_headers()
        self.wfile.write(body)


class FolderHider(BaseHTTPRequestHandler):
    """Passes a plug-in's requests on to an agent, as if from a container that lacks the agent's folder."""

    agent = ""
    #: What is put before the folder's ID.
    disguise = b"other"

    def do_GET(self) -> None:
        request = self.rfile.read(int(self.headers["content-length"] or 0))
        while self.headers["transfer-encoding"] and (length := int(self.rfile.readline(), 16)):
            request += self.rfile.read(length + 2)[:-2]
        with closing(http.client.HTTPConnection(self.agent)) as agent:
            agent.request(self.command, self.path, request, {"content-type": self.headers["content-type"] or ""})
            answer = agent.getresponse()
            body = answer.read().replace(b'"rings_id":"', b'"rings_id":"' + self.disguise)
        self.send_response(answer.status)
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET


class Outside(ThreadingHTTPServer):
    def __init__(self, handler: type[BaseHTTPRequestHandler] = _Handler) -> None:
        super().__init__(("127.0.0.1", 0), handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def __str__(self) -> str:
        return f"127.0.0.1:{self.server_port}"
