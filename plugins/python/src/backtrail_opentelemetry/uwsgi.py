"""uWSGI's master, which forks in C without the GIL. A worker hangs for ever if any thread held the GIL at that time."""

import os
import sys

from ._native import is_in_uwsgi


def may_fork() -> bool:
    """Whether this process is the master, or has yet to learn that it is not. No thread may run Python in it."""
    if (uwsgi := sys.modules.get("uwsgi")) is None or not hasattr(uwsgi, "worker_id"):
        return is_in_uwsgi()
    return uwsgi.worker_id() == 0 and uwsgi.masterpid() in (0, os.getpid())
