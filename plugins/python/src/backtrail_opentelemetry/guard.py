"""Keeps the plug-in's errors out of the application, and lets the application's own through."""

import contextlib
import functools
import logging
import traceback
from collections.abc import Callable
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar

_log = logging.getLogger("backtrail")


class CountsLosses(Protocol):
    def count_loss(self) -> None: ...


_Self = TypeVar("_Self", bound=CountsLosses)
_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


def is_from_signal(error: BaseException) -> bool:
    """Whether a signal handler raised it. That is how a time limit stops whatever code is running, a hook included.

    A handler is known by its argument: the frame that it interrupted, which is the one before it in the traceback.
    """
    interrupted = None
    for frame, _ in traceback.walk_tb(error.__traceback__):
        if interrupted is not None:
            for value in list(frame.f_locals.values()):
                if any(each is interrupted for each in (value if type(value) is tuple else (value,))):
                    return True
        interrupted = frame
    return False


class suppress(contextlib.suppress):
    """As its base, except for what a signal handler raises."""

    def __exit__(self, kind: Any, error: BaseException | None, trace: Any) -> bool:
        return error is not None and not is_from_signal(error) and super().__exit__(kind, error, trace)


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
        except Exception as error:
            if is_from_signal(error):
                # The visit is left short or open, which is a gap in its own trace alone.
                raise
            self.count_loss()
            if not has_logged:
                has_logged = True
                _log.exception("Backtrail has lost a record")
            return None

    return run
