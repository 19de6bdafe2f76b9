"""Changing another package once the application imports it."""

import contextlib
import logging
from collections.abc import Callable, Iterator
from types import ModuleType

import wrapt

from .guard import is_from_signal

SDK = "opentelemetry.sdk"
STOCK = "opentelemetry.instrumentation"

#: The packages that a hook does not fit. While there are any, the process does not vouch for its requests.
misfits: set[str] = set()

_log = logging.getLogger("backtrail")


@contextlib.contextmanager
def fitting(name: str) -> Iterator[None]:
    """For code that relies on the private parts of a package."""
    try:
        yield
    except Exception as error:
        if is_from_signal(error):
            raise
        misfits.add(name)
        _log.warning("Backtrail does not know this version of %s, so this host is unverified: %r", name, error)


def on_import(name: str, patch: Callable[[ModuleType], None]) -> None:
    def try_patch(module: ModuleType) -> None:
        with fitting(name):
            patch(module)

    wrapt.register_post_import_hook(try_patch, name)
