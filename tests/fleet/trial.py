"""The main job on separate machines, a step at a time. docs/separate-machines.md has the steps in order.

It needs only Python, with `ballpark` and `etcd` on the PATH. Getting each command to its machines, and harming
them, is left to whatever means your platform has.
"""

import argparse
import os
import signal
import socket
import sys
import time
from pathlib import Path

from analysts import Analysts
from client import Client
from corrector import Corrector
from machine import Machine
from meter import Meter
from phases import note, phase
from plan import Plan
from report import report
from timeline import Timeline

# Each step is a method of that name. These are its flags, with their defaults.
STEPS = {
    Machine: {
        "start": {},
        "generate": {},
        "forget_lake": {},
        "slow": {},
        "fast": {},
        "confine": {"group": "", "mib": 800},
        "quiet": {"at": 0.0},
        "gauge": {},
        "profile": {},
        "pack": {"to": ".", "stretch": 1},
    },
    Client: {
        "wait": {"seconds": 120.0},
        "wait_for_stores": {"seconds": 600.0},
        "load": {"events_key": "event_id"},
        "deal": {},
        "lay_out": {"seconds": 480.0},
        "warm": {"seconds": 60.0},
        "heaviest": {},
        "trickle": {"seconds": 480.0, "every": 5.0},
        "cancel": {"at": 0.0, "queries": 60},
    },
    Analysts: {
        "analysts": {"count": 200, "seconds": 480, "literals": 3, "seed": 2, "exact_time_out": 600, "judged": 1},
        "history": {},
    },
    Timeline: {"ask": {"count": 200, "seconds": 480.0, "literals": 3, "seed": 2}, "recoveries": {"steps": "steps"}},
    Corrector: {"correct": {"seconds": 480.0, "every": 5.0}},
    Meter: {
        "costs": {"seed": 0, "until": 0.01, "patience": 40.0},
        "watch": {"seconds": 3600.0, "every": 5.0},
    },
}


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plan", type=Path, required=True, help="the folder that every machine has a copy of")
    parser.add_argument("--me", default=socket.gethostname(), help="this machine's name in the plan")
    parser.add_argument("--data", type=Path, default="trial/data")
    parser.add_argument("--logs", type=Path, default="trial/logs")
    parser.add_argument("--phase", help="the name under which the step's times are noted; by default its own")
    steps = parser.add_subparsers(dest="step", required=True)

    plan = steps.add_parser("plan", help="Writes the plan.")
    plan.add_argument("--coordinators", nargs=3, required=True)
    plan.add_argument("--workers", nargs="+", required=True)
    plan.add_argument("--stores", nargs="+", help="the machines that make and serve the files; by default the workers'")
    plan.add_argument("--events", type=lambda text: int(float(text)), required=True)
    plan.add_argument("--seed", type=int, default=1)
    plan.add_argument("--partitions", type=int, help="by default the first power of two from twice the workers")
    plan.add_argument("--workers-each", type=int, default=1)
    plan.add_argument("--copies", type=int, default=2)

    for actor, flags_by_step in STEPS.items():
        for name, flags in flags_by_step.items():
            step = steps.add_parser(name, help=getattr(actor, name).__doc__.splitlines()[0].replace("%", "%%"))
            for flag, default in flags.items():
                step.add_argument(f"--{flag.replace('_', '-')}", type=type(default), default=default)
    table = steps.add_parser("report", help=report.__doc__)
    table.add_argument("packs", type=Path, help="a folder that has every machine's `pack`")
    table.add_argument("--tunnel", default="", help="the name of a process that carries the machines' traffic")
    table.add_argument("--span", nargs=3, action="append", default=[], metavar=("NAME", "FROM", "TO"), help="a further phase, in Unix times")
    command = steps.add_parser("ballpark", help="Runs a client command, such as `analysts` or `verify`.")
    command.add_argument("words", nargs=argparse.REMAINDER)
    return parser


def main() -> int | None:
    options = vars(parser().parse_args())
    folder, me, data, logs, step = (options.pop(name) for name in ("plan", "me", "data", "logs", "step"))
    name = options.pop("phase") or step
    if step == "plan":
        options["stores"] = options["stores"] or options["workers"]
        options["partitions"] = options["partitions"] or 1 << (2 * len(options["workers"]) * options["workers_each"] - 1).bit_length()
        return Plan(folder, **options).write()
    plan = Plan.read(folder)
    if step == "ballpark":
        os.execvpe("ballpark", ["ballpark", *options["words"]], plan.environment(me))
    if step == "report":
        return report(plan, **options)
    kind = next(kind for kind, steps in STEPS.items() if step in steps)
    actor = kind(plan, me, *{Machine: (data, logs), Analysts: (logs, name), Meter: (logs, name), Timeline: (logs, name)}.get(kind, ()))

    def give_up(*_) -> None:
        # An exception would wait for the threads that are still asking.
        note(logs, name, began, ended_well=False)
        os._exit(1)

    began = time.time()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, give_up)
    with phase(logs, name):
        return getattr(actor, step)(**options)


if __name__ == "__main__":
    sys.exit(main())
