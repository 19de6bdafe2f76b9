"""The parts of a span that most spans lack, in the SDK's own containers."""

import threading
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from opentelemetry.attributes import BoundedAttributes
from opentelemetry.sdk.trace import Event
from opentelemetry.sdk.util import BoundedList
from opentelemetry.trace import Link, Status

#: With their trails, this many links fit in a span that the agent takes.
_MOST_LINKS = 32_768


class Details:
    #: Until one is set here, the span's first status holds.
    status: Status
    span_type: str | None = None
    #: Ends the span in the SDK's own metrics.
    on_end: Callable[[], None] | None = None
    #: Its dictionary is the span's.
    attributes: Mapping[str, Any] | None = None
    events: "BoundedList[Event] | None" = None
    links: "BoundedList[Link] | None" = None

    def __init__(self) -> None:
        self.lock = threading.Lock()
        #: Links that no exporter gets: the plug-in's own, and those that the SDK's limit has dropped.
        self.own_links: list[Link] = []
        self.surplus_links: list[Link] = []

    def keep_surplus(self, links: Sequence[Link]) -> None:
        """A batch's links show that its messages arrived."""
        self.surplus_links += links[: _MOST_LINKS - len(self.surplus_links)]

    def fields(self) -> tuple[object, ...]:
        """As the native module's `DetailFields`."""
        events = None if self.events is None else [(it.name, it.timestamp, *_attributes(it)) for it in self.events]
        links = [_link(link) for link in (*self.own_links, *self.surplus_links, *(self.links or ()))]
        dropped = [getattr(part, "dropped", 0) for part in (self.attributes, self.events, self.links)]
        dropped[2] = max(dropped[2] - len(self.surplus_links), 0)
        status = (self.status.status_code.value, self.status.description) if "status" in vars(self) else None
        return status, self.span_type, events, links, dropped


def _attributes(item: Event | Link) -> tuple[Mapping[str, Any], int]:
    own = item.attributes
    return own.copy() if isinstance(own, BoundedAttributes) else dict(own or {}), item.dropped_attributes


def _link(link: Link) -> tuple[object, ...] | None:
    """A link that cannot be written is counted as dropped."""
    try:
        trace_id, span_id, is_remote, _, state, _ = link.context
        return trace_id, span_id, bool(is_remote), state and state.to_header(), *_attributes(link)
    except (AttributeError, TypeError, ValueError):
        return None
