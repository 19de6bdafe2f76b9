"""Runs the services here under the stock instrumentations, and writes what each exports to FOLDER/NAME.otlp.

Usage: capture.py FOLDER. It needs the packages in requirements.txt, and on NODE_PATH express and
@opentelemetry/auto-instrumentations-node.
"""

import http.server
import os
import random
import socket
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path

import requests

HERE, FOLDER, PROGRAMS = Path(__file__).parent, Path(sys.argv[1]).resolve(), Path(sys.executable).parent
AGENTS = [f"Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 Chrome/{n}.0.0.0 Safari/537.36" for n in range(120, 132)]


class Collector(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = b""
        if "Content-Length" in self.headers:
            body = self.rfile.read(int(self.headers["Content-Length"]))
        else:
            while chunk := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]:
                body += chunk
        # Protobuf messages that follow one another read as one.
        with (FOLDER / f"{self.path.split('/')[1]}.otlp").open("ab") as file:
            file.write(body)
        self.send_response(200)
        self.end_headers()


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


collector = http.server.HTTPServer(("127.0.0.1", 0), Collector)
threading.Thread(target=collector.serve_forever, daemon=True).start()
rates, flask, fastapi = free_port(), free_port(), free_port()
instrument = PROGRAMS / "opentelemetry-instrument"
commands = {
    "express": ["node", "-r", "@opentelemetry/auto-instrumentations-node/register", "rates.js", str(rates)],
    "flask": [instrument, PROGRAMS / "gunicorn", "-b", f"127.0.0.1:{flask}", "shop:flask_app"],
    "fastapi": [instrument, PROGRAMS / "uvicorn", "--port", str(fastapi), "shop:fastapi_app"],
}
services = []
try:
    for name, command in commands.items():
        settings = {
            "OTEL_SERVICE_NAME": name,
            "OTEL_EXPORTER_OTLP_PROTOCOL": "http/protobuf",
            "OTEL_EXPORTER_OTLP_ENDPOINT": f"http://127.0.0.1:{collector.server_port}/{name}",
            "OTEL_NODE_RESOURCE_DETECTORS": "env",
            "OTEL_METRICS_EXPORTER": "none",
            "OTEL_LOGS_EXPORTER": "none",
            "OTEL_BSP_SCHEDULE_DELAY": "200",
            "PYTHONDONTWRITEBYTECODE": "1",
            "SHOP_DATABASE": str(FOLDER / f"{name}.db"),
            "SHOP_PEER": f"http://127.0.0.1:{rates}",
        }
        services.append(subprocess.Popen(command, cwd=HERE, env=os.environ | settings))
    time.sleep(10)
    for _ in range(5_000):
        for port in (flask, fastapi):
            customer = f"/customers/{random.randrange(10**7)}/orders?page={random.randrange(9)}"
            path = customer if random.random() < 0.3 else f"/orders/{uuid.uuid4()}"
            requests.get(f"http://127.0.0.1:{port}{path}", headers={"User-Agent": random.choice(AGENTS)}, timeout=10)
    time.sleep(2)
finally:
    for service in services:
        service.terminate()
