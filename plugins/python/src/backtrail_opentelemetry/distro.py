"""The entry points through which `opentelemetry-instrument` loads the plug-in."""

import os
import sys

from opentelemetry import trace
from opentelemetry.distro import OpenTelemetryDistro
from opentelemetry.instrumentation import auto_instrumentation
from opentelemetry.sdk.trace import TracerProvider

from . import install


def _chosen() -> bool:
    # With no distro named, the loader takes whichever it finds first, and that must not decide anything.
    return os.environ.get("OTEL_PYTHON_DISTRO") == "backtrail"


class BacktrailDistro(OpenTelemetryDistro):
    """The stock distro. Choosing it by name is what installs the plug-in."""


def install_if_chosen() -> None:
    """Runs after the SDK is configured and before any library is instrumented."""
    provider = trace.get_tracer_provider()
    if _chosen() and isinstance(provider, TracerProvider):
        install(provider)
        # The launcher needed this folder only for its `sitecustomize`. Each import that fails would search it, and
        # httpx has several for every call unless `sniffio` is installed.
        sys.path[:] = [folder for folder in sys.path if folder not in auto_instrumentation.__path__]
