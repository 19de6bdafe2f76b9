"""Changing another package once the application imports it."""

import logging
from collections.abc import Callable
from types import ModuleType

import wrapt

STOCK = "opentelemetry.instrumentation"

_log = logging.getLogger("backtrail")


def on_import(name: str, patch: Callable[[ModuleType], None]) -> None:
    def try_patch(module: ModuleType) -> None:
        try:
            patch(module)
        except (AttributeError, ImportError, KeyError) as error:
            _log.warning("Backtrail does not know this version of %s: %r", name, error)

    wrapt.register_post_import_hook(try_patch, name)
