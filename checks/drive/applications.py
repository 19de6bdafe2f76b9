"""Real services under the Python and Node plug-ins, one on each of the first hosts. They note what they really did."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from checks.drive.cluster import Cluster, Node
from checks.drive.http import Answer, Endpoint
from checks.events import Request, Step

_SERVICES = Path(__file__).resolve().with_name("services")
_ROOT = _SERVICES.parents[2]
AGENT_FLAGS = f"--agent-flags=--rules {_SERVICES}/rules.toml"
# Other hosts may wait this long before they fire for a silent host's requests.
ENTRY_LOST_SECONDS = 30
# Each service listens here, on the port that its agent has on 127.0.0.1.
_ADDRESS = "127.0.0.3"
_COMMANDS = (
    [f"{_ROOT}/target/venv/bin/python", f"{_SERVICES}/service.py"],
    ["node", "--require", f"{_ROOT}/plugins/node/src/register.js", f"{_SERVICES}/service.js"],
)
_SETTINGS = (
    f"NODE_PATH={_ROOT}/plugins/node/node_modules",
    f"no_proxy=127.0.0.1,{_ADDRESS}",
    "OTEL_EXPORTER_OTLP_PROTOCOL=http/protobuf",
    "OTEL_METRICS_EXPORTER=none",
    "OTEL_LOGS_EXPORTER=none",
    "OTEL_PYTHON_EXCLUDED_URLS=/ready$",
    # The other detectors call the clouds' metadata services.
    "OTEL_NODE_RESOURCE_DETECTORS=env",
)


def start(cluster: Cluster, count: int) -> None:
    """Adds them to the cluster's nodes, with the role `app`."""
    steps_path = cluster.folder / "steps"
    steps_path.touch()
    for number, agent in enumerate(cluster.role("agent")[:count]):
        port, log_path = urlsplit(agent.http).port, agent.log.with_stem(f"app-{number}")
        command = ["env", *_SETTINGS, f"OTEL_SERVICE_NAME=svc/{number}", f"OTEL_EXPORTER_OTLP_ENDPOINT={agent.otlp}"]
        command += [f"OTEL_RESOURCE_ATTRIBUTES=host.name={agent.name}", f"BACKTRAIL_DATA_DIR={agent.data_dir}"]
        command += [*_COMMANDS[number % len(_COMMANDS)], _ADDRESS, str(port), str(steps_path)]
        with log_path.open("a") as log:
            pid = subprocess.Popen(command, stdout=log, stderr=log).pid
        entry = {"role": "app", "name": log_path.stem, "http": f"http://{_ADDRESS}:{port}", "log": log_path}
        cluster.nodes.append(Node(entry | {"command": command, "pid": pid}))
    cluster.await_ready()


def steps(cluster: Cluster) -> Iterator[Step]:
    for trace, place, what, at in map(str.split, (cluster.folder / "steps").read_text().splitlines()):
        yield Step(trace, int(place), what, float(at))


async def play(cluster: Cluster, request: Request) -> Answer:
    urls = {node.name.replace("app", "host"): node.http for node in cluster.role("app")}

    def describe(place: int) -> dict[str, Any]:
        visit = request.visits[place]
        children = [(child.is_late, describe(at)) for at, child in enumerate(request.visits) if child.parent == place]
        calls = [child for is_late, child in children if not is_late]
        worked = request.visits[calls[0]["place"]].begin if calls else visit.end
        return {
            "trace": request.trace,
            "place": place,
            # The instrumentation makes the call's span, so only its URL can say which planned span it is.
            "url": f"{urls[visit.host]}/{visit.parent}/{visit.under}",
            "inner": list(range(1 + len(calls), visit.spans)),
            "delay_seconds": visit.begin - request.visits[visit.parent].end,
            "work_seconds": worked - visit.begin,
            "calls": calls,
            "late": [child for is_late, child in children if is_late],
            "fails": visit.fails,
        }

    # The plan is in the query, since a caller may be killed between its request's head and body.
    return await Endpoint(urls[request.visits[0].host], 30).ask(
        f"/enter?{urlencode({'plan': json.dumps(describe(0))})}"
    )
