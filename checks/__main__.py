"""The command line. It exits with 0 if every promise held, 1 on a wrong answer, and 3 if answers were only late."""

import argparse
import json
import shutil
import signal
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from checks import history, report
from checks.drive.run import Run
from checks.judge import judge
from checks.judge.facts import Facts
from checks.profiles import PROFILES


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checks")
    commands = parser.add_subparsers(dest="command", required=True)
    profiles = "\n".join(f"{name:23}{profile.about}" for name, profile in PROFILES.items())
    run = commands.add_parser(
        "run", help="record histories and judge them", epilog=profiles, formatter_class=argparse.RawTextHelpFormatter
    )
    run.add_argument("profiles", nargs="+", choices=[*PROFILES, "all"], metavar="PROFILE", help="see below, or `all`")
    run.add_argument("--seeds", type=int, nargs="+", default=[1])
    run.add_argument("--programs", type=Path, default=Path("target/release"), help="where both programs are")
    run.add_argument("--seconds", type=float, help="instead of the profile's length")
    run.add_argument("--rps", type=float, help="instead of the profile's rate")
    run.add_argument("--keep", action="store_true", help="keep a history even if nothing is found in it")
    again = commands.add_parser("judge", help="judge a history that was kept")
    again.add_argument("folder", type=Path)
    show = commands.add_parser("show", help="print all that a history holds about some traces")
    show.add_argument("folder", type=Path)
    show.add_argument("traces", nargs="+")
    return parser.parse_args()


def _judge(folder: Path) -> int:
    facts = Facts(history.load(folder / "history"))
    findings = judge(facts)
    print(json.dumps(report.summary(facts, findings)), *report.examples(facts, findings), sep="\n", flush=True)
    return 1 if any(not finding.late for finding in findings) else 3 if findings else 0


def _run(name: str, seed: int, arguments: argparse.Namespace) -> int:
    profile = PROFILES[name]
    profile = replace(profile, seconds=arguments.seconds or profile.seconds, rps=arguments.rps or profile.rps)
    folder = Path(tempfile.mkdtemp(prefix=f"check-{name}-{seed}-"))
    Run(name, profile, seed, arguments.programs.resolve(), folder).record()
    status = _judge(folder)
    if status or arguments.keep:
        print(f"The history and the nodes' logs are in {folder}", flush=True)
    else:
        shutil.rmtree(folder)
    return status


def main() -> int:
    arguments = _arguments()
    if arguments.command == "judge":
        return _judge(arguments.folder)
    if arguments.command == "show":
        facts = Facts(history.load(arguments.folder / "history"))
        for trace in arguments.traces:
            print(*report.story(facts, trace), sep="\n")
        return 0
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    of_one_build = [name for name, profile in PROFILES.items() if not profile.upgrades_to]
    names = of_one_build if "all" in arguments.profiles else arguments.profiles
    statuses = {_run(name, seed, arguments) for seed in arguments.seeds for name in names}
    return min(statuses - {0}, default=0)


if __name__ == "__main__":
    sys.exit(main())
