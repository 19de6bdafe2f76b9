"""go_proxy.py SOURCE MODULE VERSION OUT: lays the Go plug-in out as a module proxy serves it, under this module path.

Go fetches a module only by a path that begins with a domain, and the source has none of its own.
"""

import json
import re
import sys
import zipfile
from pathlib import Path

# The module's declaration, an import, or the command that makes the overlay.
OWN_PATH = re.compile(r'(^module |^(?:import |\t)(?:\w+ )?"|go run )backtrail(?=$|"$|/)', re.MULTILINE)


def main(source: str, module: str, version: str, out: str) -> None:
    folder = Path(out, re.sub("[A-Z]", lambda letter: f"!{letter[0].lower()}", module), "@v")
    folder.mkdir(parents=True, exist_ok=True)
    files = {
        str(path.relative_to(source)): OWN_PATH.sub(lambda found: found[1] + module, path.read_text())
        for path in sorted(Path(source).rglob("*"))
        if path.is_file() and not path.name.endswith("_test.go") and not path.is_relative_to(Path(source, "cases"))
    }
    with zipfile.ZipFile(folder / f"{version}.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        for name, text in files.items():
            archive.writestr(f"{module}@{version}/{name}", text)
    (folder / f"{version}.mod").write_text(files["go.mod"])
    (folder / f"{version}.info").write_text(json.dumps({"Version": version}))
    (folder / "list").write_text("".join(f"{path.stem}\n" for path in sorted(folder.glob("*.zip"))))


if __name__ == "__main__":
    main(*sys.argv[1:])
