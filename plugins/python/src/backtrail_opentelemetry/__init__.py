"""Backtrail's plug-in for the OpenTelemetry SDK."""

import logging
from typing import TYPE_CHECKING

from opentelemetry.sdk.trace import TracerProvider

from . import _native, decisions, patches

if TYPE_CHECKING:
    from .processor import Processor

__all__ = ["install"]

# Importing the rest uses the native classes, which belong to the interpreter that has claimed them.
if _is_first_interpreter := _native.claim_interpreter():
    from . import plugin


def install(provider: TracerProvider) -> "Processor | None":
    """Records `provider`'s spans in Backtrail. Call it before libraries are instrumented.

    An SDK that is disabled, that the plug-in does not fit, or that is in a process's second interpreter keeps its own
    spans. They then count as stock spans.
    """
    if not _is_first_interpreter:
        logging.getLogger("backtrail").warning(
            "Backtrail's plug-in runs in only one interpreter of a process, so this one's spans are unverified. "
            "Use uWSGI's --single-interpreter, or mod_wsgi's WSGIApplicationGroup %{GLOBAL}."
        )
        with patches.fitting(patches.SDK):
            decisions.sample_all(provider)
        return None
    return plugin.install(provider)
