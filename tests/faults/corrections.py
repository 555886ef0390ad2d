"""Corrections under faults: several clients change one table at once, while others read it through every coordinator.

The table's rows fall in *lots*, each spread over every partition, and a change touches one lot. So changes conflict on every
segment, yet each lot has a history of its own. After a change whose outcome is unknown, its lot is left alone, since
that change may still land at any time.
"""

import itertools
import json
import os
import random
import subprocess
import threading
from collections import Counter
from contextlib import ExitStack, nullcontext
from functools import partial

import duckdb
from cluster import wait_for
from faults import meanwhile
from scene import Scene
from storm import REPAIR, Storm

LOTS, ROWS = 1000, 300
CORRECTORS = 2
# The second is not estimated, and so takes the other path.
READINGS = [
    "SELECT lot, COUNT(*), SUM(n) FROM ledger GROUP BY lot",
    "SELECT lot, SUM(c), SUM(s) FROM (SELECT lot, day, COUNT(*) AS c, SUM(n) AS s FROM ledger GROUP BY 1, 2) GROUP BY lot",
]


def rows(ids: str, lot: str, n: int) -> str:
    day = "DATE '2026-01-01' + (id % 90)::INTEGER"
    return f"SELECT id, ({lot})::BIGINT AS lot, {n}::BIGINT AS n, {day} AS day FROM {ids} r(id)"


class Ledger:
    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._scene, self._storm, self._record = scene, storm, scene.record
        self._numbers, self._lots = itertools.count(), iter(range(LOTS))
        self.acknowledged = Counter()
        layout = ["--shard-key", "id", "--time-column", "day"]
        assert self._load(rows(f"range({LOTS * ROWS})", f"id % {LOTS}", 1), "first", *layout)
        self._record("ledger_made", lots=LOTS, state=[ROWS, ROWS])

    def steps(self, dice: random.Random, lot: int) -> list[tuple]:
        sql, of_lot, more = partial(self._execute, dice), f"lot = {lot}", dice.randrange(2, 50)
        fresh = rows(f"range({LOTS * ROWS}, {LOTS * ROWS + more})", str(lot), 1000)
        return [
            ("update", ROWS, 2 * ROWS, lambda: sql(f"UPDATE ledger SET n = n + 1 WHERE {of_lot}")),
            ("delete", ROWS // 2, ROWS, lambda: sql(f"DELETE FROM ledger WHERE {of_lot} AND id // {LOTS} % 2 = 0")),
            ("insert", ROWS, 2 * ROWS + ROWS // 2, lambda: sql(f"INSERT INTO ledger {self._copy(of_lot)}")),
            ("replace", more, 1000 * more, lambda: self._load(fresh, f"lot-{lot}", "--replace-where", of_lot)),
            ("load", 2 * more, 2000 * more, lambda: self._load(fresh, f"spare-{lot}")),
            ("undo", more, 1000 * more, lambda: self._undo(dice, f"spare-{lot}")),
            ("delete", 0, 0, lambda: sql(f"DELETE FROM ledger WHERE {of_lot}")),
        ]

    def correct(self, dice: random.Random, corrector: int, over: threading.Event) -> None:
        """Takes one lot through its life. Every step changes its count or its sum."""
        if (lot := next(self._lots, None)) is None:
            over.wait()
            return
        for kind, count, total, step in self.steps(dice, lot):
            record = partial(self._record, correction=next(self._numbers), lot=lot)
            record("correction_sent", kind=kind, state=[count, total])
            outcome = step()
            record({True: "correction_acknowledged", False: "correction_refused", None: "correction_unknown"}[outcome])
            self.acknowledged[corrector] += bool(outcome)
            if not outcome or over.is_set():
                over.wait(0.2)
                return

    def read(self, dice: random.Random, over: threading.Event) -> bool:
        record = partial(self._record, reading=next(self._numbers))
        record("ledger_asked")
        last = self._ask(dice, dice.choice(READINGS))
        if last.get("state") == "exact":
            record("ledger_read", lots=[[lot, int(count), int(total)] for lot, count, total in last["rows"]])
        over.wait(0.1)
        return last.get("state") == "exact"

    @staticmethod
    def _copy(of_lot: str) -> str:
        return f"SELECT id, lot, n + 1, day FROM ledger WHERE {of_lot}"

    def _call(self, dice: random.Random, *request) -> dict:
        """The last line of the reply, or nothing."""
        _, reply = self._storm.client.call(dice.choice(self._storm.coordinators), *request, timeout=3)
        try:
            return json.loads(reply.splitlines()[-1])
        except (ValueError, IndexError):
            return {}

    def _ask(self, dice: random.Random, sql: str) -> dict:
        return self._call(dice, "POST", "/v1/query", json.dumps({"sql": sql, "max_rows": 1}))

    # Each of these gives True if it was acknowledged, False if it certainly did nothing, and otherwise None.
    def _execute(self, dice: random.Random, sql: str) -> bool | None:
        last = self._ask(dice, sql)
        return last.get("state") == "exact" or _is_refusal(last)

    def _undo(self, dice: random.Random, load_id: str) -> bool | None:
        last = self._call(dice, "DELETE", f"/v1/tables/ledger/loads/{load_id}")
        return "rows" in last or _is_refusal(last)

    def _load(self, select: str, load_id: str, *flags: str) -> bool | None:
        file, manifest = self._scene.scratch / f"{load_id}.parquet", self._storm.cluster.manifest()
        duckdb.connect().execute(f"COPY ({select}) TO '{file}'")
        environment = os.environ | {"BALLPARK_URL": ",".join(manifest["urls"]), "BALLPARK_TOKEN": manifest["token"]}
        command = [self._scene.binary, "load", "ledger", file, "--load-id", load_id, *flags]
        return subprocess.run(command, env=environment, capture_output=True).returncode == 0 or None


def _is_refusal(last: dict) -> bool | None:
    return False if last.get("error", {}).get("transient") is False else None


def run(scene: Scene, kept_in: type[Ledger] = Ledger, correctors: int = CORRECTORS, faults: list | None = None) -> None:
    storm = Storm(scene)
    ledger = kept_in(scene, storm)
    plan = [("kill", "worker"), ("kill", "coordinator")]
    if not scene.short:
        plan += [(kind, role) for kind in ("pause", "cut", "wipe") for role in ("worker", "coordinator", "catalog")]

    def dice(name) -> random.Random:
        return random.Random(f"{scene.seed}/ledger/{name}")

    with ExitStack() as background:
        background.enter_context(nullcontext() if scene.short else storm.working())
        for corrector in range(correctors):
            background.enter_context(meanwhile(partial(ledger.correct, dice(corrector), corrector)))
        background.enter_context(meanwhile(partial(ledger.read, dice("reader"))))
        for kind, role in faults or plan:
            nodes = scene.dice.choice(storm.machines(role))
            with storm.faults.strike(kind, nodes):
                before = ledger.acknowledged.copy()
                storm.serve([name for name in storm.coordinators if name not in nodes])
                # More than the one that each may have had under way.
                if not wait_for(lambda: sum(n > 3 for n in (ledger.acknowledged - before).values()) == correctors, REPAIR):
                    scene.record("corrections_stalled", done=dict(ledger.acknowledged - before))
            storm.settle()
    # What was acknowledged must outlive every worker's process, and then two of the hosts.
    with storm.faults.strike("kill", storm.cluster.names("worker"), "audit"):
        pass
    storm.settle()
    with storm.faults.strike("kill", sum(scene.dice.sample(storm.machines("worker"), 2), []), "audit"):
        if not wait_for(partial(ledger.read, dice("auditor"), threading.Event()), REPAIR):
            scene.record("corrections_stalled", done="the last reading")
