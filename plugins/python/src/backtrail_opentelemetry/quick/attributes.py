"""The attributes of an HTTP span that change from one request to the next."""

import functools
from typing import Any


def add_target(attributes: dict[str, Any], conventions: tuple[bool, bool], target: str, path: str, query: str) -> None:
    if conventions[0]:
        attributes["http.target"] = target
    if conventions[1] and path:
        attributes["url.path"] = path
    if conventions[1] and query:
        attributes["url.query"] = query


def add_client(attributes: dict[str, Any], conventions: tuple[bool, bool], address: str | None, port: int) -> None:
    if conventions[0] and address:
        attributes["net.peer.ip"] = address
    if conventions[0] and port:
        attributes["net.peer.port"] = port
    if conventions[1] and address:
        attributes["client.address"] = address
    if conventions[1] and port:
        attributes["client.port"] = port


@functools.cache
def status_attributes(conventions: tuple[bool, bool], code: int) -> dict[str, int]:
    """For a status that is no error. Do not change the result."""
    attributes = {"http.status_code": code} if conventions[0] else {}
    if conventions[1]:
        attributes["http.response.status_code"] = code
    return attributes
