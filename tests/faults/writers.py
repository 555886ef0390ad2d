"""Concurrent writers under faults and compaction, some to rows of their own and some to the same rows.

The table's rows fall in *teams*, each spread over every partition. A statement adds one to its writer's own column, in every row
of one team. So whatever is lost, doubled or torn shows in that column, even in rows that all the writers change. Each statement
has an id, and is sent to one coordinator after another until it is acknowledged.
"""

import itertools
import json
import os
import random
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, nullcontext
from functools import partial

import duckdb
from cluster import wait_for
from faults import meanwhile
from scene import Scene
from storm import REPAIR, Storm

WRITERS, ROWS = 4, 400_000
# The rows of a team are those whose id leaves this remainder by that divisor. The wide one makes work for compaction.
TEAMS = {f"own-{writer}": (writer, 20_000) for writer in range(WRITERS)} | {"shared": (5, 10_000), "wide": (6, 10)}
COUNTERS = [f"by_{writer}" for writer in range(WRITERS)]
SPANS = ", ".join(f"MIN({counter}), MAX({counter})" for counter in COUNTERS)
NUMBERED = "(SELECT *, ROW_NUMBER() OVER (PARTITION BY id) AS nth FROM accounts) WHERE nth > 0"
# The second is not estimated, and so takes the other path.
READINGS = [f"SELECT team, COUNT(*), {SPANS} FROM {rows} GROUP BY team" for rows in ("accounts", NUMBERED)]


def ids_of(team: str) -> range:
    remainder, divisor = TEAMS[team]
    return range(remainder, ROWS, divisor)


class Accounts:
    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._storm, self._record = storm, scene.record
        self._numbers = itertools.count()
        self.acknowledged: Counter[tuple[int, str]] = Counter()
        cases = " ".join(f"WHEN id % {divisor} = {rest} THEN '{team}'" for team, (rest, divisor) in TEAMS.items())
        counters = ", ".join(f"0 AS {counter}" for counter in COUNTERS)
        day = "DATE '2026-01-01' + (id % 90)::INTEGER AS day"
        select = f"SELECT id, CASE {cases} ELSE 'idle' END AS team, {day}, {counters} FROM range({ROWS}) r(id)"
        file, manifest = scene.scratch / "accounts.parquet", storm.cluster.manifest()
        duckdb.connect().execute(f"COPY ({select}) TO '{file}'")
        environment = os.environ | {"BALLPARK_URL": ",".join(manifest["urls"]), "BALLPARK_TOKEN": manifest["token"]}
        command = [scene.binary, "load", "accounts", file, "--shard-key", "id", "--time-column", "day"]
        subprocess.run(command, env=environment, capture_output=True, check=True)
        sizes = {team: len(ids_of(team)) for team in TEAMS}
        self._record("accounts_made", writers=WRITERS, teams=sizes | {"idle": ROWS - sum(sizes.values())})

    def write(self, dice: random.Random, writer: int, over: threading.Event) -> None:
        (team,) = dice.choices([f"own-{writer}", "shared", "wide"], [10, 10, 1])
        by_key = team != "wide" and dice.random() < 0.7
        condition = f"id IN ({', '.join(map(str, ids_of(team)))})" if by_key else f"team = '{team}'"
        number, counter = next(self._numbers), COUNTERS[writer]
        request = {
            "sql": f"UPDATE accounts SET {counter} = {counter} + 1 WHERE {condition}",
            "statement_id": str(number),
        }
        record = partial(self._record, statement=number, writer=writer, team=team)
        record("increment_sent")
        given_up = time.monotonic() + REPAIR
        while (last := self._ask(dice, request)).get("state") != "exact":
            if last.get("error", {}).get("transient") is False or time.monotonic() > given_up:
                record("increment_failed", last=last)
                over.wait()
                return
            time.sleep(0.05)
        record("increment_acknowledged", outcome=last["rows"][0][0])
        self.acknowledged[writer, team] += 1
        # A client may miss an acknowledgment, and send its statement again.
        if dice.random() < 0.1 and (last := self._ask(dice, request)).get("state") == "exact":
            record("increment_repeated", outcome=last["rows"][0][0])

    def read(self, dice: random.Random, over: threading.Event) -> bool:
        record = partial(self._record, audit=next(self._numbers))
        record("accounts_asked")
        last = self._ask(dice, {"sql": dice.choice(READINGS), "max_rows": 1})
        if last.get("state") == "exact":
            record("accounts_read", teams={team: list(map(int, numbers)) for team, *numbers in last["rows"]})
        over.wait(0.1)
        return last.get("state") == "exact"

    def have_all_written_since(self, before: Counter[tuple[int, str]]) -> bool:
        """More than the one that each may have had under way, both to its own rows and to those that all want."""
        done = self.acknowledged.copy() - before
        return all(done[writer, team] > 3 for writer in range(WRITERS) for team in (f"own-{writer}", "shared"))

    def _ask(self, dice: random.Random, request: dict) -> dict:
        """The last line of the reply, or nothing."""
        coordinator = dice.choice(self._storm.coordinators)
        _, reply = self._storm.client.call(coordinator, "POST", "/v1/query", json.dumps(request), timeout=3)
        try:
            return json.loads(reply.splitlines()[-1])
        except (ValueError, IndexError):
            return {}


def run(scene: Scene) -> None:
    storm = Storm(scene)
    accounts = Accounts(scene, storm)
    plan = [("kill", "worker"), ("kill", "coordinator")]
    if not scene.short:
        plan += [(kind, role) for kind in ("pause", "cut", "wipe") for role in ("worker", "coordinator", "catalog")]

    def dice(name: object) -> random.Random:
        return random.Random(f"{scene.seed}/accounts/{name}")

    with ExitStack() as background:
        background.enter_context(nullcontext() if scene.short else storm.working())
        for writer in range(WRITERS):
            background.enter_context(meanwhile(partial(accounts.write, dice(writer), writer)))
        background.enter_context(meanwhile(partial(accounts.read, dice("reader"))))
        for kind, role in plan:
            nodes = scene.dice.choice(storm.machines(role))
            with storm.faults.strike(kind, nodes):
                before = accounts.acknowledged.copy()
                storm.serve([name for name in storm.coordinators if name not in nodes])
                if not wait_for(partial(accounts.have_all_written_since, before), REPAIR):
                    scene.record("writers_stalled", done=str(accounts.acknowledged.copy() - before))
            storm.settle()
    # What was acknowledged must outlive every worker's process, and then two of the hosts.
    with storm.faults.strike("kill", storm.cluster.names("worker"), "audit"):
        pass
    storm.settle()
    first, second = scene.dice.sample(storm.machines("worker"), 2)
    with storm.faults.strike("kill", first + second, "audit"):
        if not wait_for(partial(accounts.read, dice("auditor"), threading.Event()), REPAIR):
            scene.record("writers_stalled", done="the last reading")
