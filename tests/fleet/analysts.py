"""The analysts' load, and the cluster's own account of it."""

import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from client import Client
from phases import note
from plan import Plan

HISTORY = """SELECT query_id, action, outcome, elapsed_ms, usable_ms, rows_read, bytes_moved, cpu_ms, waiting_ms,
    slowest_node, steps FROM query_history WHERE cpu_ms IS NOT NULL"""


@dataclass(frozen=True)
class Analysts:
    plan: Plan
    name: str
    logs: Path
    phase: str

    def analysts(self, count: int, seconds: int, literals: int, seed: int, exact_time_out: int, judged: int) -> None:
        """Runs `ballpark analysts`. With `--judged 0` it leaves when they do, and cancels their runs to exact."""
        flags = f"--analysts={count} --seconds={seconds} --literals={literals} --seed={seed}".split()
        command = ["ballpark", "analysts", *flags, f"--exact-time-out={exact_time_out}"]
        environment, began = self.plan.environment(self.name), time.time()
        self.logs.mkdir(parents=True, exist_ok=True)
        with (
            subprocess.Popen(
                command, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            ) as run,
            (self.logs / f"{self.phase}.waits").open("w", buffering=1) as waits,
        ):
            for line in run.stdout or ():
                print(time.strftime("%X"), line, end="", flush=True)
                waits.write(line)
                if "analysts start work" in line:
                    began = time.time()
                elif line.startswith("exact backlog"):
                    note(self.logs, f"{self.phase}: asking", began)
                    if not judged:
                        return run.kill()
        sys.exit(run.returncode)

    def history(self) -> None:
        """Adds to the logs what each query so far has cost, and which node was its slowest."""
        lines = Client(self.plan, self.name).output("query", HISTORY, "--format=csv")
        (self.logs / "history.csv").write_text("\n".join(lines))
