"""The entry points through which `opentelemetry-instrument` loads the plug-in."""

import os

from opentelemetry import trace
from opentelemetry.distro import OpenTelemetryDistro
from opentelemetry.sdk.trace import TracerProvider

from .plugin import install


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
