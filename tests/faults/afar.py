"""The same clients and the same judge, for a cluster on separate machines that somebody else harms.

    afar.py work RECORD --seconds 300      the music workload, on a cluster that has none of its tables
    afar.py rush RECORD --seconds 500      the analysts' load, with backups and drops, likewise
    afar.py cancel RECORD [--through 1]    fills the cluster with queries, and cancels them all
    afar.py watch > NAME.cpu               on each machine: the kernel's count of its nodes' processor time
    afar.py judge RECORD [--faults FILE] [--cpu NAME.cpu ...]

It finds the cluster by BALLPARK_URL and BALLPARK_TOKEN. The machines' clocks must agree. Each line of the faults'
file is like {"kind": "cut", "nodes": ["worker-3", "coordinator-0"], "begins": UNIX_TIME, "ends": UNIX_TIME},
where coordinators are numbered in the order of their URLs. The judge knows the kinds in its `SILENCING` and `CUTS`.
A fault that no cluster could work around also has "consequence": "blackout".
"""

import argparse
import json
import os
import random
import socket
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import cancels
import record
from analysts import Analysts
from chores import Chores
from client import Client
from cluster import cpu_seconds, wait_for
from crowd import Crowd
from data import Data
from judge import judge
from judge.promises import CANCEL_SECONDS
from meters import Meters
from music import Music
from record import Event, Recorder
from scene import Scene


class Remote:
    """What a client knows of a cluster."""

    def urls(self) -> dict[str, str]:
        return {f"coordinator-{number}": url for number, url in enumerate(os.environ["BALLPARK_URL"].split(","))}

    def names(self, role: str) -> list[str]:
        return list(self.urls()) if role == "coordinator" else []

    def manifest(self) -> dict:
        return {"token": os.environ["BALLPARK_TOKEN"]}


def work(recorder: Recorder, options: argparse.Namespace) -> None:
    music = Music(options.seed, recorder)
    client = Client(Remote(), recorder, music.questions)
    crowd = Crowd(client, music, options.seed, options.think, options.rest)
    crowd.arrive()
    with crowd.working():
        time.sleep(options.seconds)
    _ask_everything(client)
    music.write_references()


def rush(recorder: Recorder, options: argparse.Namespace) -> None:
    data = Meters(options.seed, options.rows)
    client = Client(Remote(), recorder, data.questions)
    crowd = Crowd(client, data, options.seed, options.think, options.rest)
    crowd.arrive()
    print("Loaded. The analysts begin.", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        scene = Scene(options.binary, Path(scratch), recorder, options.seed, random.Random(options.seed), False, 0)
        with crowd.loading(), Analysts(client, options.seed).working(), Chores(scene, client, data).working():
            time.sleep(options.seconds)
    _ask_everything(client)


def _ask_everything(client: Client) -> None:
    for shape in client.questions:
        client.query(shape, client.coordinators).run()


def cancel(recorder: Recorder, options: argparse.Namespace) -> None:
    client = Client(Remote(), recorder)
    cancels.prepare(client, Data(options.seed, []))
    asked = list(cancels.SQL) * (options.queries // len(cancels.SQL))
    queries = [cancels.ask(client, plan) for plan in asked]
    with ThreadPoolExecutor(2 * len(queries)) as pool:
        streams = [pool.submit(query.run, patience=2 * options.seconds) for query in queries]
        wait_for(lambda: options.once_silent and _is_silent(options.once_silent), options.seconds)
        running = sum(not stream.done() for stream in streams)
        recorder("all_cancelled", way=options.record.name, queries=len(queries), running=running)
        for query in queries:
            query.hang_up() if options.through is None else pool.submit(query.cancel, f"coordinator-{options.through}")
        time.sleep(CANCEL_SECONDS + cancels.WINDOW)
        for query in queries:
            query.hang_up()


def _is_silent(address: str) -> bool:
    with suppress(TimeoutError):
        socket.create_connection(address.rsplit(":", 1), timeout=0.1).close()
        return False
    return True


def watch() -> None:
    while True:
        used = {}
        for command in Path("/proc").glob("[0-9]*/cmdline"):
            with suppress(OSError, ValueError):
                program, role, *_ = command.read_text().split("\0")
                if Path(program).name == "ballpark" and role in ("worker", "coordinator"):
                    used[role] = used.get(role, 0) + cpu_seconds(int(command.parent.name))
        print(json.dumps({"unix": time.time(), "used": used}), flush=True)
        time.sleep(0.05)


def completed(events: list[Event], options: argparse.Namespace) -> list[Event]:
    """Adds what the clients could not see: the faults, and the processors around a cancel."""
    origin, added = events[0]["unix"], []
    for number, fault in enumerate(_lines(options.faults) if options.faults else []):
        for event, moment in {"begins": "begins", "holds": "begins", "lifts": "ends", "ends": "ends"}.items():
            when = {"at": fault[moment] - origin, "event": f"fault_{event}", "fault": number}
            added.append({"load_average": 0, "consequence": None} | fault | when)
    for trial in (event for event in events if event["event"] == "all_cancelled"):
        sent = origin + trial["at"]
        before, after = (_cores(options.cpu, sent + offset) for offset in (-CANCEL_SECONDS, CANCEL_SECONDS))
        added.append(trial | {"event": "cancel_measured", "before": before, "after": after})
    return sorted(events + added, key=lambda event: event["at"])


def _cores(files: list[Path], start: float) -> dict[str, float]:
    cores = {}
    for file in files:
        first, *_, last = (it for it in _lines(file) if start <= it["unix"] <= start + cancels.WINDOW)
        for role in first["used"].keys() & last["used"].keys():
            used = last["used"][role] - first["used"][role]
            cores[f"{role}-{file.stem}"] = round(used / (last["unix"] - first["unix"]), 3)
    return cores


def _lines(file: Path) -> list[dict]:
    return [json.loads(line) for line in file.read_text().splitlines()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["work", "rush", "cancel", "watch", "judge"])
    parser.add_argument("record", type=Path, nargs="?")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=10, help="how long to work, or to wait before cancelling")
    parser.add_argument("--think", type=float, default=3, help="the most seconds that an analyst rests")
    parser.add_argument("--rest", type=float, default=2, help="the same for a loader")
    parser.add_argument("--rows", type=int, default=60_000_000, help="how many readings a rush begins with")
    parser.add_argument("--binary", type=Path, default="ballpark", help="with which to back up and restore")
    parser.add_argument("--queries", type=int, default=40, help="how many to cancel")
    parser.add_argument("--through", type=int, help="the coordinator to cancel through; by default, disconnect")
    parser.add_argument("--once-silent", metavar="HOST:PORT", help="cancel the moment that this is cut off")
    parser.add_argument("--faults", type=Path)
    parser.add_argument("--cpu", type=Path, nargs="*", default=[])
    options = parser.parse_args()
    if options.command == "watch":
        watch()
    if options.command == "judge":
        report = judge(completed(record.read(options.record), options))
        print(report)
        return bool(report.violations)
    with closing(Recorder(options.record)) as recorder:
        recorder("began", scenario=f"{options.command}, from afar", seed=options.seed, unix=time.time())
        {"work": work, "rush": rush, "cancel": cancel}[options.command](recorder, options)
        recorder("ended")
    return 0


if __name__ == "__main__":
    sys.exit(main())
