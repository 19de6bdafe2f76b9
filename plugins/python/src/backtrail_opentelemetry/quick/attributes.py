"""The attributes of an HTTP span that change from one request to the next."""

from typing import Any

_CLIENT_KEYS = ("net.peer.ip", "net.peer.port"), ("client.address", "client.port")


def add_target(attributes: dict[str, Any], conventions: tuple[bool, bool], target: str, path: str, query: str) -> None:
    if conventions[0]:
        attributes["http.target"] = target
    if conventions[1] and path:
        attributes["url.path"] = path
    if conventions[1] and query:
        attributes["url.query"] = query


def add_client(attributes: dict[str, Any], conventions: tuple[bool, bool], address: str | None, port: int) -> None:
    for is_wanted, keys in zip(conventions, _CLIENT_KEYS, strict=True):
        if is_wanted and address:
            attributes[keys[0]] = address
        if is_wanted and port:
            attributes[keys[1]] = port


def status_attributes(conventions: tuple[bool, bool], code: int) -> dict[str, int]:
    """For a status that is no error."""
    attributes = {"http.status_code": code} if conventions[0] else {}
    if conventions[1]:
        attributes["http.response.status_code"] = code
    return attributes
