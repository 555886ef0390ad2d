"""How near each wait of the tests came to its limit.

A test that fails once in a hundred runs uses most of some limit in every run, so one run shows it. Each wait that ends
in time adds a line to the file that BALLPARK_WAITS names: the share of its limit that it used, the limit, and its
place. The Rust tests add such lines too. Run this file on that one to see the worst.
"""

import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

SHOWN = 20
# Smaller shares are not written, since a run has some hundred thousand of them.
LEAST_SHARE = 0.05
HARNESSES = {"waits.py", "harness.py", "conftest.py", "cluster.py", "contextlib.py"}


def record(began: float, limit: float) -> None:
    """`began` is by `time.monotonic`, and `limit` is in seconds."""
    share = (time.monotonic() - began) / limit if limit else 0
    if share < LEAST_SHARE or not (file := os.environ.get("BALLPARK_WAITS")):
        return
    frame = sys._getframe()
    while frame.f_back and Path(frame.f_code.co_filename).name in HARNESSES:
        frame = frame.f_back
    test = os.environ.get("PYTEST_CURRENT_TEST", "").partition("::")[2].partition("[")[0].partition(" ")[0]
    with open(file, "a") as lines:
        lines.write(f"{share:.2f} {limit:g} {Path(frame.f_code.co_filename).name}:{frame.f_lineno} {test}\n")


@contextmanager
def within(seconds: float) -> Iterator[None]:
    """Fails if its body takes that long."""
    began = time.monotonic()
    yield
    assert (took := time.monotonic() - began) < seconds, f"it took {took:.1f} s, and may take {seconds}"
    record(began, seconds)


def worst(lines: list[str]) -> list[str]:
    """Each place stands once, with its largest share."""
    waits = sorted((float(share), limit, place) for share, limit, place in (line.split(" ", 2) for line in lines))
    places = sorted({place: (share, limit, place) for share, limit, place in waits}.values(), reverse=True)
    return [f"{share:5.0%} of {limit:>4} s  {place}" for share, limit, place in places[:SHOWN]]


if __name__ == "__main__":
    print("The waits that came nearest to their limits:", *worst(Path(sys.argv[1]).read_text().splitlines()), sep="\n")
