"""The text of trails, as docs/trail-format.md specifies. Crumbs are spliced, never decoded."""

import base64
import hashlib
import hmac
import ipaddress
import re
from collections.abc import Sequence
from typing import NamedTuple

TRACESTATE_KEY = "bt"
REPLY_HEADER = "backtrail-trail"
#: A response with one of these came through a proxy.
PROXY_HEADERS = ("via", "x-envoy-upstream-service-time")
UNKNOWN_CRUMB = "A" * 12
CRUMB = re.compile(r"[\w-]{12}", re.ASCII)
KEY = re.compile(r"[0-9a-f]{32}")

#: The first 16 bits of every span ID, which show a parent to be inside the fleet when its trail has been stripped.
SPAN_ID_MARK = 0xB7AC
#: Bytes 4 to 7 of a trace ID, which show that the request began inside the fleet when its parent ID has been replaced.
TRACE_ID_MARK = 0xB7ACB7AC

_MAX_OTHER_CRUMBS = 7
#: A call has one fewer than a reply, which leaves room for the signature.
_MAX_PASSED_CRUMBS = 6
_HOST_LEN = 8
_ECHO_LEN = 8
_SIGNATURE_LEN = 8
#: Each costs a hash.
_MAX_PARENT_LINES = 4
_MAX_MEMBERS = 32
_MAX_TRACESTATE_LEN = 512
_LONG_MEMBER = 128
_DOWN = re.compile(r"(1[0-9a-f]{17,24}\.((?:[\w-]{12}){1,8}))([\w-]*)", re.ASCII)
_BACK = re.compile(r"(1((?:[\w-]{12}){1,8}))([\w-]*)(?:\.(.*))?", re.ASCII)
_PARENT = re.compile(r"[0-9a-f]{2}-([0-9a-f]{32})-")
_ADDRESS = re.compile(r"[!-~]{1,128}")
_MEMBER = re.compile(r"[a-z0-9][a-z0-9_*/@-]{0,255}=[ -<>-~]{1,256}")


class Down(NamedTuple):
    """A request's valid trail."""

    text: str
    #: What the visit's own calls carry after its crumb: the entry, the caller, then the earlier hosts.
    passed: str
    signature: str = ""


class Back(NamedTuple):
    """A response's valid trail."""

    text: str
    crumbs: list[str]
    #: The end of the ID of the span whose call it answers, or nothing.
    echo: str
    address: str


def parse_down(value: str) -> Down | None:
    match = _DOWN.fullmatch(value)
    if match is None:
        return None
    crumbs = match[2]
    return Down(match[1], crumbs[12:24] + crumbs[:12] + crumbs[24 : 12 * _MAX_PASSED_CRUMBS], match[3])


def signature(key: str, trace_id: int) -> str:
    """What follows the crumbs of the fleet's own calls in this trace. Without the fleet's key it is empty."""
    digest = hashlib.sha256(bytes.fromhex(f"{key}{trace_id:032x}")).digest()
    return base64.urlsafe_b64encode(digest[:6]).decode() if key else ""


def is_signed(down: Down, key: str, trace_id: int) -> bool:
    return bool(down.signature) and hmac.compare_digest(down.signature, signature(key, trace_id))


def is_foreign(down: Down, key: str, trace_id: int) -> bool:
    """Whether it has the wrong signature, and so names the calls and hosts of some other trace, or of none."""
    return bool(key) and len(down.signature) == _SIGNATURE_LEN and not is_signed(down, key, trace_id)


def find_down(tracestate: str) -> Down | None:
    """The trail of a whole header, whatever its other members are."""
    members = (member.strip(" \t").partition("=") for member in tracestate.split(","))
    return parse_down(next((value for key, _, value in members if key == TRACESTATE_KEY), ""))


def signed_parent(lines: Sequence[str], down: Down, key: str) -> str | None:
    """Which of several `traceparent` lines is the caller's, by its trail's signature."""
    for line in lines[:_MAX_PARENT_LINES]:
        if (match := _PARENT.match(line.strip())) and is_signed(down, key, int(match[1], 16)):
            return line.strip()
    return None


def stray_reply(down: Down, trace_id: int) -> str:
    """For a trail that is not signed for this trace. If one of our SDKs wrote it, a hop may have cut the trace."""
    is_ours = down.text.startswith(f"{SPAN_ID_MARK:x}", 1)
    return reply(UNKNOWN_CRUMB, [], f"{trace_id:032x}", echo(down)) if is_ours else ""


def answers(back: Back, span_id: int, trace_id: int) -> bool:
    """A cache gives the trail of some earlier call, and a stray reply from the caller's own trace says nothing."""
    is_stray_here = back.crumbs[0] == UNKNOWN_CRUMB and back.address == f"{trace_id:032x}"
    return f"{span_id:016x}".endswith(back.echo) and not is_stray_here


def tracestate(span_id: int, number: int, own: str, rest: str, inbound: str) -> str:
    """Our member, then as many of the other vendors' members of `inbound` as W3C Trace Context allows.

    `rest` is the crumbs that are passed on, and the signature.
    """
    ours = f"{TRACESTATE_KEY}=1{span_id:016x}{number:x}.{own}{rest}"
    by_key = {TRACESTATE_KEY: ours}
    for member in inbound.split(","):
        member = member.strip(" \t")
        key = member.partition("=")[0]
        if key not in by_key and len(by_key) < _MAX_MEMBERS and _MEMBER.fullmatch(member):
            by_key[key] = member
    members = list(by_key.values())
    while len(header := ",".join(members)) > _MAX_TRACESTATE_LEN:
        long = [member for member in members if len(member) > _LONG_MEMBER]
        members.remove((long or members)[-1])
    return header


def parse_back(header: str) -> Back | None:
    match = _BACK.fullmatch(header)
    if match is None:
        return None
    return Back(match[1], CRUMB.findall(match[2]), match[3] if len(match[3]) == _ECHO_LEN else "", match[4] or "")


def add_served(served: list[str], back: Back, own: str) -> None:
    """Adds the hosts that `served` does not name yet, while there is room."""
    for crumb in back.crumbs:
        if crumb not in (own, UNKNOWN_CRUMB, *served) and len(served) < _MAX_OTHER_CRUMBS:
            served.append(crumb)


def echo(down: Down) -> str:
    """What a reply repeats of its request's trail: the end of the calling span's ID."""
    return down.text[17 - _ECHO_LEN : 17]


def reply(own: str, served: Sequence[str], address: str = "", echo: str = "") -> str:
    """The address is left out if it is empty, long or not printable."""
    return f"1{own}{''.join(served)}{echo}{f'.{address}' if _ADDRESS.fullmatch(address) else ''}"


def proves_direct(back: Back, dialled: str, own: str) -> bool:
    """Whether the replier listens on the address that was dialled. On two hosts, a loopback address is two sockets."""
    if not back.address or back.address.lower() != dialled.lower():
        return False
    same_host = own != UNKNOWN_CRUMB and own[:_HOST_LEN] == back.crumbs[0][:_HOST_LEN]
    return same_host or not _is_loopback(dialled.rpartition(":")[0].strip("[]").lower())


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host.removeprefix("::ffff:")).is_loopback
    except ValueError:
        return host == "localhost"
