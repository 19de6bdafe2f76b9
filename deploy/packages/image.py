"""image.py PROGRAM TAG OUT [ENTRYPOINT...]: writes an image for `docker load`, and needs no container engine.

It holds the program, the commands that the Helm chart runs, and this machine's libraries for them.
"""

import hashlib
import io
import json
import platform
import re
import shutil
import ssl
import subprocess
import sys
import tarfile
from pathlib import Path

COMMANDS = ["sh", "cat", "curl", "cut", "grep", "head", "install", "sleep"]
FOLDERS = {"dev": 0o755, "proc": 0o555, "tmp": 0o1777}
SETTINGS = {
    "User": "7400:7400",
    "Env": ["PATH=/usr/local/bin:/bin", "BACKTRAIL_LOG_FORMAT=json"],
}


def contents(program: str) -> dict[str, str]:
    """Each path in the image, with the file that goes there."""
    files = {"/usr/local/bin/backtrail": program}
    for command in COMMANDS:
        files[f"/bin/{command}"] = shutil.which(command) or sys.exit(f"the image needs {command}")
    libraries = subprocess.run(["ldd", *files.values()], capture_output=True, text=True).stdout
    files |= {library: library for library in re.findall(r"(/\S+) \(0x", libraries)}
    # For forwarding over HTTPS.
    authorities = ssl.get_default_verify_paths().cafile or sys.exit("the image needs this machine's root certificates")
    return files | {"/etc/ssl/certs/ca-certificates.crt": authorities}


def archive(entries: dict[str, bytes | None], modes: dict[str, int]) -> bytes:
    """An entry with no bytes is a folder."""
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as tar:
        for path, data in sorted(entries.items()):
            entry = tarfile.TarInfo(path)
            entry.type = tarfile.DIRTYPE if data is None else tarfile.REGTYPE
            entry.size, entry.mode = len(data or b""), modes.get(path, 0o755)
            tar.addfile(entry, io.BytesIO(data or b""))
    return buffer.getvalue()


def main(program: str, tag: str, out: str, *entrypoint: str) -> None:
    files = {path.lstrip("/"): Path(source).read_bytes() for path, source in contents(program).items()}
    folders = [*FOLDERS, *(str(folder) for path in files for folder in Path(path).parents[:-1])]
    layer = archive(dict.fromkeys(folders) | files, FOLDERS)
    config = {
        "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()],
        "os": "linux",
        "config": {**SETTINGS, "Entrypoint": entrypoint or ["backtrail"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]},
    }
    manifest = [{"Config": "config.json", "RepoTags": [tag], "Layers": ["layer.tar"]}]
    parts = {"config.json": json.dumps(config).encode(), "manifest.json": json.dumps(manifest).encode()}
    Path(out).write_bytes(archive({"layer.tar": layer, **parts}, {}))


if __name__ == "__main__":
    main(*sys.argv[1:])
