"""Has a released version write a small store, and saves its folders, a backup and its bucket with its own answers.

    python3 make.py PROGRAMS VERSION

PROGRAMS is a folder with that version's `backtrail` and `backtrail-lab`, of 0.8.0 or later. The result is
VERSION.tar.zst beside this file, which `cluster/upgrade.rs` opens. It needs `tar` and `zstd`.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

PROGRAMS, VERSION = Path(sys.argv[1]), sys.argv[2]
# A folder belongs to one address for life, so each version's store has a loopback address of its own.
IP = f"127.{VERSION}"
STORES = [f"{IP}:{7430 + node}" for node in range(3)]
TRACES = [f"{number * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**128:032x}" for number in range(1, 31)]
KEPT, DELETED = TRACES[2], TRACES[3]
CLEANUP = contextlib.ExitStack()


def start(*command: str | Path) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(command)
    CLEANUP.callback(process.wait)
    CLEANUP.callback(process.terminate)
    return process


def get(path: str, method: str = "GET") -> Any:
    with urllib.request.urlopen(urllib.request.Request(f"http://{IP}:7440/api/v1/{path}", method=method)) as answer:
        return json.load(answer)


def refusal(path: str) -> Any:
    try:
        get(path)
    except urllib.error.HTTPError as answer:
        return json.load(answer)
    raise AssertionError(f"{path} was answered")


def moved() -> int:
    lines = [line for node in range(3) for line in urllib.request.urlopen(f"http://{IP}:{7440 + node}/metrics")]
    return sum(int(line.split()[1]) for line in lines if line.startswith(b"backtrail_store_moved_traces_total"))


def wait_until(holds: Callable[[], Any]) -> None:
    for _ in range(300):
        with contextlib.suppress(OSError):
            if holds():
                return
        time.sleep(0.2)
    raise TimeoutError


def start_stores(folder: Path, key: str, move_after: str) -> list[subprocess.Popen[bytes]]:
    shared = ["--cluster-key", key, "--peers", ",".join(STORES), "--retention", "36500d"]
    shared += ["--bucket", f"file://{folder}/bucket", "--move-after", move_after, "--move-once-quiet-for", "1s"]
    own = [["--listen", STORES[n], "--http", f"{IP}:{7440 + n}", "--data-dir", f"{folder}/store-{n}"] for n in range(3)]
    return [start(PROGRAMS / "backtrail", "store", *shared, *flags) for flags in own]


def restart(stores: list[subprocess.Popen[bytes]], folder: Path, key: str, move_after: str) -> None:
    for store in stores:
        store.terminate()
        store.wait()
    stores[:] = start_stores(folder, key, move_after)


def request(number: int) -> dict[str, Any]:
    """Trace 0 is large enough for chunks, and trace 1 has late work that makes a second revision."""
    callee = {"host": 1, "service": "rates", "op": "lookup", "spans": 2, "span_bytes": 300}
    callee |= {0: {"spans": 40, "span_bytes": 40_000}, 1: {"mode": "detach", "delay_us": 11_000_000}}.get(number, {})
    call = {"host": 0, "service": "gateway", "op": f"quote-{number % 4}", "spans": 2, "span_bytes": 300}
    call |= {"trigger": ["error", "slow", "manual"][number % 3], "calls": [callee]}
    return {"at_us": number * 20_000, "trace_id": TRACES[number], "call": call}


def replay(folder: Path, numbers: range) -> None:
    (folder / "requests").write_text("".join(json.dumps(request(number)) + "\n" for number in numbers))
    command = [PROGRAMS / "backtrail-lab", "replay", folder / "requests", "--cluster", folder / "up"]
    subprocess.run(command, check=True)
    wait_until(lambda: all(get(f"traces/{TRACES[number]}?revision=latest")["complete"] for number in numbers))


def main(folder: Path) -> None:
    sizes = ["--hosts", "2", "--coordinators", "1", "--stores", "1"]
    start(PROGRAMS / "backtrail", "up", *sizes, "--dir", folder / "up")
    wait_until((folder / "up/cluster.json").exists)
    nodes = json.loads((folder / "up/cluster.json").read_text())["nodes"]
    coordinator = next(node for node in nodes if node["role"] == "coordinator")
    command = coordinator["command"]
    key = command[command.index("--cluster-key") + 1]
    stores = start_stores(folder, key, "1h")
    admin = [PROGRAMS / "backtrail", "stores", "--stores", ",".join(STORES), "--cluster-key", key]
    wait_until(lambda: subprocess.run([*admin, "bootstrap", "--shards", "3"]).returncode == 0)
    os.kill(coordinator["pid"], 9)
    time.sleep(1)
    command[command.index("--stores") + 1] = ",".join(STORES)
    start(*command)
    wait_until(lambda: len(get("fleet")["hosts"]) == 2)
    replay(folder, range(20))

    wait_until(lambda: get(f"traces/{TRACES[1]}")["latest_revision"] == 2)

    # Those twenty move, and one is then erased from its part.
    restart(stores, folder, key, "2s")
    wait_until(lambda: moved() == 20)
    get(f"traces/{KEPT}/keep", "PUT")
    get(f"traces/{DELETED}", "DELETE")
    time.sleep(10)

    # A clean restart leaves closed segments, saved indexes and a snapshot of the fleet. The kill leaves open ones.
    restart(stores, folder, key, "1h")
    wait_until((folder / "store-0/group-3/base").exists)
    replay(folder, range(20, 30))
    wait_until(lambda: sum(get("ledger")[name]["stored"] for name in ("error", "slow", "manual")) == len(TRACES))
    paths = ["ledger", "fleet", "traces?limit=100", "traces?limit=100&operation=quote-1"]
    for trace in sorted(set(TRACES) - {DELETED}):
        paths += [f"traces/{trace}?revision={n + 1}" for n in range(get(f"traces/{trace}")["latest_revision"])]
    answers = {path: get(path) for path in paths} | {f"traces/{DELETED}": refusal(f"traces/{DELETED}")}
    (folder / "answers.json").write_text(json.dumps(answers))
    subprocess.run([*admin, "backup", folder / "backup"], check=True)
    for store in stores:
        store.kill()
        store.wait()
    archive = Path(__file__).with_name(f"{VERSION}.tar.zst")
    flags = ["--owner=0", "--group=0", "--use-compress-program", "zstd -19 --long=26", "-C", folder]
    saved = ["answers.json", "backup", "bucket", "store-0", "store-1", "store-2"]
    subprocess.run(["tar", "-cf", archive, *flags, *saved], check=True)


with CLEANUP:
    main(Path(CLEANUP.enter_context(tempfile.TemporaryDirectory())))
