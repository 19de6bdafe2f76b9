"""File descriptors that the application may close behind the plug-in's back, as a program does to become a daemon."""

import os


class Descriptor:
    """A descriptor's number, and the file that it stood for. Once closed, the number is given to other files."""

    def __init__(self, number: int) -> None:
        self.number = number
        self.file = _file_of(number)

    def is_ours(self) -> bool:
        return self.file is not None and _file_of(self.number) == self.file

    def close(self) -> None:
        is_ours, self.file = self.is_ours(), None
        if is_ours:
            os.close(self.number)


def _file_of(number: int) -> tuple[int, int] | None:
    try:
        found = os.fstat(number)
    except OSError:
        return None
    return found.st_dev, found.st_ino
