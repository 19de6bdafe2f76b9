"""The entry points through which `opentelemetry-instrument` loads the plug-in."""

import os
from typing import Any

from opentelemetry import trace
from opentelemetry.distro import OpenTelemetryDistro
from opentelemetry.sdk.trace import TracerProvider

from .link import INTERVAL_MS
from .plugin import install


def _chosen() -> bool:
    # With no distro named, the loader takes whichever it finds first, and that must not decide anything.
    return os.environ.get("OTEL_PYTHON_DISTRO") == "backtrail"


class BacktrailDistro(OpenTelemetryDistro):
    """The stock distro, with defaults that suit an agent on the same host."""

    def _configure(self, **kwargs: Any) -> None:
        super()._configure(**kwargs)  # type: ignore[no-untyped-call]
        if _chosen():
            os.environ.setdefault("OTEL_TRACES_SAMPLER", "always_on")
            os.environ.setdefault("OTEL_BSP_SCHEDULE_DELAY", str(INTERVAL_MS))


def install_if_chosen() -> None:
    """Runs after the SDK is configured and before any library is instrumented."""
    provider = trace.get_tracer_provider()
    if _chosen() and isinstance(provider, TracerProvider):
        install(provider)
