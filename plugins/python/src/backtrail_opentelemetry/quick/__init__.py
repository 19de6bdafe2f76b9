"""The plug-in's own hooks for the busiest libraries: WSGI, Flask, ASGI, FastAPI, `requests` and httpx.

Each takes the place of a stock hook, inside the stock instrumentation, so there is never a second span. It handles the
usual request, with the same spans and attributes, and gives any other to the stock hook: one with the application's
own hooks, captured headers, or metrics that something reads.
"""

from collections.abc import Callable
from types import ModuleType

from ..patches import STOCK, on_import
from . import asgi, fastapi, flask, httpx, requests, wsgi

#: The stock versions with which these hooks have been compared. Any other keeps its own, which are only slower.
KNOWN_VERSIONS = ("0.66b", "0.67b")


def install() -> None:
    """Call it before any other hook wraps the same functions."""
    for hook in (wsgi, flask, asgi, fastapi, requests, httpx):
        on_import(f"{STOCK}.{hook.__name__.rpartition('.')[2]}", _if_known(hook.patch))


def _if_known(patch: Callable[[ModuleType], None]) -> Callable[[ModuleType], None]:
    return lambda stock: patch(stock) if getattr(stock, "__version__", "").startswith(KNOWN_VERSIONS) else None
