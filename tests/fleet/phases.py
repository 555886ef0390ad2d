"""When each step of a trial began and ended on this machine."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


def note(logs: Path, name: str, began: float, ended_well: bool = True) -> None:
    logs.mkdir(parents=True, exist_ok=True)
    with (logs / "phases.log").open("a") as file:
        print(json.dumps({"name": name, "began": began, "ended": time.time(), "ended_well": ended_well}), file=file)


@contextmanager
def phase(logs: Path, name: str) -> Iterator[None]:
    began, ended_well = time.time(), False
    try:
        yield
        ended_well = True
    except SystemExit as end:
        ended_well = not end.code
        raise
    finally:
        note(logs, name, began, ended_well)
