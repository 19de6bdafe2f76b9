"""Keeps the plug-in's errors out of the application."""

import functools
import logging
from collections.abc import Callable
from typing import Concatenate, ParamSpec, Protocol, TypeVar

_log = logging.getLogger("backtrail")


class CountsLosses(Protocol):
    def count_loss(self) -> None: ...


_Self = TypeVar("_Self", bound=CountsLosses)
_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


def guarded(
    hook: Callable[Concatenate[_Self, _Arguments], _Result],
) -> Callable[Concatenate[_Self, _Arguments], _Result | None]:
    """For a method that runs on a request. An error in it is counted as a loss, and the first is logged."""
    has_logged = False

    @functools.wraps(hook)
    def run(self: _Self, /, *args: _Arguments.args, **kwargs: _Arguments.kwargs) -> _Result | None:
        nonlocal has_logged
        try:
            return hook(self, *args, **kwargs)
        except Exception:
            self.count_loss()
            if not has_logged:
                has_logged = True
                _log.exception("Backtrail has lost a record")
            return None

    return run
