"""How the service of each language is started."""

import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from fleet import PROGRAMS, ROOT, Fleet, wait_for

_HERE = Path(__file__).parent
_LAUNCHER = Path(sys.executable).with_name("opentelemetry-instrument")
_NODE = ROOT / "plugins/node"
_JARS = ROOT / "plugins/java/cases/target"
JAVA = ["java", "-Xmx256m", "-XX:+UseSerialGC", "-cp", f"{_JARS}/classes:{_JARS}/dependency/*"]
JAVA_AGENT = f"-javaagent:{_JARS}/opentelemetry-javaagent.jar"
JAVA_PLUGIN = ROOT / "plugins/java/target/backtrail-opentelemetry.jar"
JAVA_EXTENSION = f"-Dotel.javaagent.extensions={JAVA_PLUGIN}"
JAVA_WITH_PLUGIN = [*JAVA[:-1], f"{JAVA[-1]}:{JAVA_PLUGIN}"]
_QUICK_START = "-XX:TieredStopAtLevel=1"
QUARKUS = [*JAVA[:3], _QUICK_START, "-jar", f"{ROOT}/plugins/java/cases-quarkus/target/quarkus-app/quarkus-run.jar"]

COMMANDS: dict[str, Sequence[str | Path]] = {
    "java": [*JAVA, _QUICK_START, JAVA_AGENT, JAVA_EXTENSION, "cases.SpringService"],
    "java_sdk": [*JAVA_WITH_PLUGIN, _QUICK_START, "cases.PlainService"],
    "go": [ROOT / "target/go/cases"],
    "go_otelhttp": ["env", "TRACING=otelhttp", ROOT / "target/go/cases"],
    "node": [
        "env",
        f"NODE_PATH={_NODE}/node_modules",
        "node",
        "--require",
        _NODE / "src/register.js",
        _HERE / "service.js",
    ],
    "python": ["env", "OTEL_TRACES_EXPORTER=none", _LAUNCHER, sys.executable, _HERE / "service.py"],
    "rust": [PROGRAMS / "examples/cases"],
}

_SETTINGS = {
    "OTEL_EXPORTER_OTLP_PROTOCOL": "http/protobuf",
    "OTEL_METRICS_EXPORTER": "none",
    "OTEL_LOGS_EXPORTER": "none",
    "OTEL_PYTHON_DISTRO": "backtrail",
    # The other detectors call the clouds' metadata services.
    "OTEL_NODE_RESOURCE_DETECTORS": "env,process",
    "OTEL_RESOURCE_PROVIDERS_AWS_ENABLED": "false",
    "OTEL_RESOURCE_PROVIDERS_AZURE_ENABLED": "false",
    "OTEL_RESOURCE_PROVIDERS_GCP_ENABLED": "false",
}


class Service:
    """A process on one of the fleet's hosts. As text it is its HTTP address, once it listens."""

    def __init__(self, fleet: Fleet, host: int, name: str, command: Sequence[str | Path], **settings: str) -> None:
        self.name, self.agent = name, fleet.nodes[f"host-{host}"]
        self.log = Path(tempfile.mkdtemp(prefix=name, dir=fleet.folder)) / "log"
        environment = {
            "PATH": os.environ["PATH"],
            "OTEL_SERVICE_NAME": name,
            "OTEL_EXPORTER_OTLP_ENDPOINT": self.agent["otlp_http"],
            "BACKTRAIL_DATA_DIR": self.agent["data_dir"],
        }
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, env=environment | _SETTINGS | settings, stdout=log, stderr=log)

    def __str__(self) -> str:
        return self._addresses()[0]

    @property
    def grpc(self) -> str:
        return self._addresses()[1]

    def printed(self, word: str) -> list[str]:
        """What follows the word in each line that begins with it."""
        assert self.process.poll() is None, self.log.read_text()
        return re.findall(rf"^{word}(.*)\n", self.log.read_text(), re.MULTILINE)

    def _addresses(self) -> list[str]:
        return wait_for(lambda: self.printed("listening"))[0].split()

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
