"""A `git.exe` for wine that runs the host's git. Wine does not wait for a Linux child, so files carry its results."""

import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path


def convert_path(text):
    return re.sub(r"(?i)/?\bZ:/", "/", str(text).replace("\\", "/"))


def main():
    directory = Path(tempfile.mkdtemp(dir=sys.prefix))
    script = 'cd "$1"; shift; git "$@" >"$0/out" 2>"$0/err"; echo $? >"$0/new"; mv "$0/new" "$0/status"'
    with suppress(OSError):  # The child has no process handle.
        subprocess.Popen(["Z:/bin/dash.", "-c", script, *map(convert_path, [directory, os.getcwd(), *sys.argv[1:]])])
    while not (directory / "status").exists():
        time.sleep(0.05)
    sys.stdout.buffer.write((directory / "out").read_bytes())
    sys.stderr.buffer.write((directory / "err").read_bytes())
    return int((directory / "status").read_text())
