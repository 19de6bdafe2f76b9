"""What a history is made of. Times are Unix seconds on the one clock that every process shares."""

import math
import re
from typing import NamedTuple

CLASSES = ("manual", "error", "slow")
RESTARTS = ("kill", "term", "wipe", "rollback", "rot")
# A third of its bandwidth, loss and delay, a tenth of its CPU, and a slow disk.
SLOWNESS = ("narrow", "lossy", "starve", "drag")


class Setup(NamedTuple):
    """What the run was built to provoke, which decides the gaps and refusals that can be true."""

    profile: str
    seed: int
    coordinators: int
    evicts: bool
    overloads: bool
    errors_overload: bool = False  # the errors alone are more than the tier can take
    p99_seconds: float = 0  # the most that the p99 wait may be, if there is a limit
    all_calls_direct: bool = False  # the coordinators were told that every call is traced and direct
    pool_bytes: int = 0
    upgrades: bool = False  # nodes of two builds answer


class Visit(NamedTuple):
    """One planned visit. It cannot begin or end before `begin` and `end`, in seconds from the start of the load."""

    parent: int  # -1 at the entry
    host: str
    service: str
    spans: int
    dialled: bool  # its caller knows this host
    replies: bool  # its caller waits for it to the end
    begin: float
    end: float
    span_bytes: int = 0
    fails: bool = False
    under: int = 0  # the number of the span in its caller's visit that is its parent
    is_late: bool = False  # its caller's process begins it after that visit's end, and no record announces it


class Request(NamedTuple):
    """A planned request, with its visits in pre-order. One with no visits never happens."""

    trace: str
    via: str  # "direct", "proxied", "otlp" or "plugin"
    visits: list[Visit]


class Start(NamedTuple):
    """The load began no earlier than this."""

    at: float


class Trigger(NamedTuple):
    """A trigger fired between `sent` and `received`. Unless it is `certain`, it may not have fired at all."""

    trace: str
    host: str  # "api" for a manual trigger through a store node
    cls: str
    sent: float
    received: float
    certain: bool
    silent_host: str = ""  # the host that an `entry_lost` is for


class Export(NamedTuple):
    """The spans of one visit, sent by OTLP."""

    trace: str
    visit: int
    digests: list[str]
    sent: float
    received: float
    status: int


class Step(NamedTuple):
    """A real service has "begun" a visit and ended its inner spans, or has made its calls and is "ending" it.

    A visit is "called" once its caller has ended the span of that call, whatever the answer was.
    """

    trace: str
    visit: int
    what: str
    at: float


class Fault(NamedTuple):
    """A node was stopped, paused, slowed or cut off from `begin` until that was undone at `end`."""

    node: str
    # One of RESTARTS or SLOWNESS, "pause", "cut" in both directions, "mute" or "deafen" in one, or "reset" of the
    # connections that the node dials. During a "leave" an agent serves on, and the "term" that follows is its absence.
    kind: str
    begin: float
    end: float
    peer: str = ""  # only its link to this node was cut


class Absence(NamedTuple):
    """A host left the roster, or was removed, between `sent` and `received`. Its agent was started again at `back`."""

    host: str
    sent: float
    received: float
    back: float
    said_goodbye: bool = False


class Mishap(NamedTuple):
    """Something that nobody ordered: a node exited, or did not become ready."""

    node: str
    what: str
    at: float


class Stall(NamedTuple):
    """The checker's own probe waited this long for the "cpu", the "disk" or the "relay" of links."""

    resource: str
    begin: float
    end: float


class Span(NamedTuple):
    trace: str
    host: str
    service: str
    visit: int
    number: int
    id: str
    parent: str
    start: float
    end: float
    digest: str


class Gap(NamedTuple):
    host: str | None
    reason: str
    detail: str
    cause: str | None = None

    @property
    def hosts(self) -> list[str]:
        """A crowd of doubtful hosts shares one gap, whose detail names them."""
        if self.host:
            return [self.host]
        return re.findall(r"host-\d+", self.detail) if self.reason == "unverified" else []


class Listed(NamedTuple):
    """A trigger as a stored trace lists it."""

    host: str | None
    cls: str
    at: float
    service: str = ""
    rule: str = ""
    silent_host: str = ""  # a cluster version before 12 does not store it
    error: str = ""

    @property
    def is_undecided(self) -> bool:
        return bool(self.silent_host) or self.rule in ("aborted", "outcome_lost")


class Body(NamedTuple):
    """The content of a 200 for a trace. It is recorded once, and reads refer to it by `key`."""

    key: str
    trace: str
    revision: int
    stored_at: float
    complete: bool
    verdict: str
    span_count: int
    gaps: list[Gap]
    triggers: list[Listed]
    spans: list[Span]
    # What its summary says of the request.
    service: str = ""
    start: float = 0
    duration_ns: int = 0
    last: float = 0  # the time of its latest work or trigger
    cause_service: str = ""
    watched_until: float = math.inf
    as_of: float = math.inf
    cls: str = ""


class Read(NamedTuple):
    node: str
    trace: str
    asked: str  # "" for a plain read, "latest", or a number
    sent: float
    received: float
    status: int  # 0 if no whole answer came
    key: str = ""
    latest: int = 0
    state: str = ""
    reason: str = ""
    final: bool = False  # made after the faults had ended and the cluster had settled
    is_unsure: bool = False  # it gave no `latest_revision`, and `latest` is its `readable_revisions`


class Pin(NamedTuple):
    host: str
    trace: str
    sent: float
    received: float
    status: int


class Ledger(NamedTuple):
    node: str
    sent: float
    received: float
    counts: dict[str, dict[str, int]]
    refusals: list[tuple[str, str, str | None, int]]  # class, reason, host, count
    unknown: list[str]
    final: bool


class Search(NamedTuple):
    """All the pages of one search. It is `whole` if each came, and none lacked a shard."""

    node: str
    query: dict[str, str]
    sent: float
    received: float
    found: list[tuple[str, int]]  # trace, revision
    whole: bool
    sought: str  # a trace that had been read and fits the query, or "*" for every stored trace that fits, or ""


class View(NamedTuple):
    """What another way to read gave after the faults. `items` is None if it failed."""

    node: str
    trace: str
    revision: int
    way: str  # `judge.views` says what each gives
    items: list[str] | None
    at: float


class Point(NamedTuple):
    """Ten seconds of rates."""

    begin: float
    requests: int
    failed: int
    lacks: list[str] | None  # the hosts whose requests it may lack, or None for any; a complete point lacks none


class Rates(NamedTuple):
    """The rates after the faults."""

    node: str
    service: str  # "" for the whole fleet's
    sent: float
    points: list[Point]


Answer = Body | Read | Pin | Ledger | Search | View | Rates
Event = Setup | Request | Start | Trigger | Export | Step | Fault | Absence | Mishap | Stall | Answer
