"""What the cluster of a trial uses, by its nodes' own reports."""

import itertools
import json
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from asks import kind_of
from client import Client
from phases import note
from plan import Plan

ROLES = ("workers", "coordinators")
# A node's usage comes with its heartbeats, so the status is a little behind.
REPORT_SECONDS = 2


@dataclass(frozen=True)
class Meter:
    plan: Plan
    name: str
    logs: Path
    phase: str

    def costs(self, seed: int, until: float, patience: float) -> None:
        """Asks each query of the mix alone, and prints what it cost. With `--until 0` they run to exact.

        The core-seconds are of the workers' whole processes, so they include what a query sets off in the background.
        The first line shows what the workers use meanwhile without any query. Each query is a phase of the report.
        """
        first, before = self._settled_cpu(), self._settled_cpu()
        print(f"{before - first:7.2f} core-s in {REPORT_SECONDS} s without a query")
        for sql in sorted(Client(self.plan, self.name).questions(1, seed)):
            began, sent = time.monotonic(), time.time()
            with self.plan.send("/v1/query", {"sql": sql} | ({"until": until} if until else {})) as reply:
                *_, line = itertools.takewhile(lambda _, end=began + patience: time.monotonic() < end, reply)
            took, last, after = time.monotonic() - began, json.loads(line), self._settled_cpu()
            note(self.logs, f"{self.phase}: {kind_of(sql)}", sent - 0.5)
            print(
                f"{after - before:7.2f} core-s {took:6.2f} s {last['state']:8} {last['seq']:3} updates",
                f"{last['rows_read'] / 1e6:8.1f}M rows {last['bytes_moved'] / 1e6:7.1f} MB {kind_of(sql)}",
                last.get("error") or "",
                flush=True,
            )
            before = after

    def watch(self, seconds: float, every: float) -> None:
        """Prints the busy cores, the greatest memory, the least free disk and the layouts, again and again."""
        deadline, turns = time.monotonic() + seconds, itertools.count()
        while time.monotonic() < deadline:
            with suppress(OSError, ValueError):
                status = self.plan.status(next(turns))
                words = [time.strftime("%X"), f"{len(status['queries'])} queries;"]
                for role in ROLES:
                    nodes = [node["usage"] for node in status[role] if node["up"] and node["usage"]]
                    words += [
                        f"{len(nodes)} {role}: {sum(it['busy_cores'] for it in nodes):.1f} cores,",
                        f"{sum(it['cpu_seconds'] for it in nodes):.0f} core-s,",
                        f"{max(it['memory_bytes'] for it in nodes) >> 20} MiB,",
                        f"{min(it['disk']['free_bytes'] for it in nodes) >> 20} MiB of disk;",
                    ]
                words += [f"{it['name']}: {it['share']:.0%}, {it['bytes'] >> 20} MiB;" for it in status["layouts"]]
                print(*words, flush=True)
            time.sleep(every)

    def _settled_cpu(self) -> float:
        time.sleep(REPORT_SECONDS)
        return sum(worker["usage"]["cpu_seconds"] for worker in self.plan.status()["workers"] if worker["usage"])
