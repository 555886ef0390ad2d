"""The embedded cluster, which the `ballpark` binary starts, and stops once no client holds it."""

import json
import os
import shutil
import subprocess
import sys
import weakref
from contextlib import suppress
from importlib import metadata

from ._connection import Error


class Embedded:
    """The cluster is held for as long as this object lives, and however this process ends."""

    def __init__(self) -> None:
        self._binary = _find_binary()
        pipe = subprocess.PIPE
        # In a session of its own, interrupting a notebook does not reach it.
        holder = subprocess.Popen(
            [self._binary, "cluster", "hold"],
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
            text=True,
            start_new_session=True,
        )
        line = holder.stdout.readline() if holder.stdout else ""
        if not line:
            raise Error(
                "node_failed", f"the embedded cluster did not start: {_complaint(holder.communicate()[1])}"
            )
        self.release = weakref.finalize(self, _release, holder)
        address = json.loads(line)
        self.url: str = address["url"]
        self.token: str = address["token"]

    def load_files_of(self, sql: str) -> str:
        """Loads the files that the SQL names, unless they are there, and returns it with their tables."""
        if "'" not in sql:
            return sql
        environment = {
            name: value
            for name, value in os.environ.items()
            if name not in ("BALLPARK_URL", "BALLPARK_TOKEN")
        }
        # As text, the pipe would turn a carriage return into a line feed.
        done = subprocess.run(
            [self._binary, "load-files-of"], input=sql.encode(), capture_output=True, env=environment
        )
        log = done.stderr.decode(errors="replace")
        if done.returncode:
            raise Error("bad_file", _complaint(log))
        print(log, end="", file=sys.stderr)
        return done.stdout.decode()


def _release(holder: "subprocess.Popen[str]") -> None:
    # A process that was forked from this one has its input too, and then the holder stays for that one.
    with suppress(subprocess.TimeoutExpired):
        holder.communicate(timeout=5)


def _complaint(log: str) -> str:
    return log.rpartition("error: ")[2].strip()


def _find_binary() -> str:
    """A notebook's PATH often lacks its own environment, so the wheel's binary is looked for first."""
    if chosen := os.environ.get("BALLPARK_BINARY"):
        return chosen
    with suppress(metadata.PackageNotFoundError):
        for file in metadata.files("ballpark") or []:
            if file.name == "ballpark":
                return str(file.locate())
    if found := shutil.which("ballpark"):
        return found
    advice = "Give a cluster's URL and token, or set BALLPARK_URL and BALLPARK_TOKEN"
    raise Error(
        "no_binary",
        f"the embedded cluster needs the `ballpark` binary, which only the wheel for Linux has. {advice}",
    )
