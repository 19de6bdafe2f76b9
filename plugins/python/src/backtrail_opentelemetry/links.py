"""Keeps the links that the SDK's limit drops, for the agent alone. A batch's links show that its messages arrived."""

import functools
from collections.abc import Sequence
from typing import cast

from opentelemetry.sdk.trace import ReadableSpan, Span
from opentelemetry.sdk.util import BoundedList
from opentelemetry.trace import Link

#: With their trails, this many fit in a span that the agent takes.
_MOST_KEPT = 32_768
# Attributes of the SDK's list of links, which a span shares with the copy that its processors get.
_KEPT, _OWN = "_backtrail_kept", "_backtrail_own"


def install() -> None:
    stock_new, stock_add = Span._new_links, Span._add_link

    @functools.wraps(stock_new)
    def new_links(span: Span, links: Sequence[Link]) -> "BoundedList[Link]":
        bounded: BoundedList[Link] = stock_new(span, links)
        if bounded.dropped and isinstance(links, Sequence):
            # The SDK keeps the last ones.
            kept = set(map(id, bounded))
            dropped = [it for it in links if it and it.context and it.context.is_valid and id(it) not in kept]
            vars(bounded)[_KEPT] = dropped[: min(bounded.dropped, _MOST_KEPT)]
        return bounded

    @functools.wraps(stock_add)
    def add_link(span: Span, link: Link) -> None:
        bounded = cast("BoundedList[Link]", span._links)
        oldest, dropped = bounded._dq[0] if bounded._dq else link, bounded.dropped
        stock_add(span, link)
        if bounded.dropped > dropped and len(kept := vars(bounded).setdefault(_KEPT, [])) < _MOST_KEPT:
            kept.append(oldest)

    Span._new_links, Span._add_link = new_links, add_link  # type: ignore[method-assign, assignment]


def add(span: Span, link: Link) -> None:
    """Adds a link that no exporter gets."""
    vars(span._links).setdefault(_OWN, []).append(link)


def of(span: ReadableSpan) -> tuple[list[Link], int]:
    """The span's links, and how many more it had."""
    kept = getattr(span._links, _KEPT, ())
    return [*getattr(span._links, _OWN, ()), *kept, *span.links], span.dropped_links - len(kept)
