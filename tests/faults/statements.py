"""SQL and loads for the scenarios that have tables of their own, beside the storm's."""

import io
import json
import os
import random
import subprocess
import time
from typing import Any

import duckdb
import pyarrow as pa
from scene import Scene
from storm import REPAIR, Storm

Line = dict[str, Any]


def is_answer(line: Line) -> bool:
    """A query's last line, or the only one of a load or an undo."""
    return line.get("state") == "exact" or "repeated" in line or isinstance(line.get("rows"), int)


def is_refusal(line: Line) -> bool:
    return line.get("error", {}).get("transient") is False


def stream(table: pa.Table) -> bytes:
    """As the body of a load."""
    sink = io.BytesIO()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue()


class Statements:
    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._scene, self._storm = scene, storm

    def create(self, table: str, select: str, *flags: str) -> None:
        file, manifest = self._scene.scratch / f"{table}.parquet", self._storm.cluster.manifest()
        duckdb.connect().execute(f"COPY ({select}) TO '{file}'")
        environment = os.environ | {"BALLPARK_URL": ",".join(manifest["urls"]), "BALLPARK_TOKEN": manifest["token"]}
        command = [str(self._scene.binary), "load", table, str(file), *flags]
        subprocess.run(command, env=environment, capture_output=True, check=True)

    def post(self, dice: random.Random, path: str, body: str | bytes | None, method: str = "POST") -> list[Line]:
        """The lines of any one coordinator's reply. A reply that is broken has one empty line."""
        _, reply = self._storm.client.call(dice.choice(self._storm.coordinators), method, path, body, timeout=3)
        try:
            return [json.loads(line) for line in reply.splitlines()] or [{}]
        except ValueError:
            return [{}]

    def ask(self, dice: random.Random, sql: str, **options: object) -> list[Line]:
        return self.post(dice, "/v1/query", json.dumps({"sql": sql, **options}))

    def insist(self, dice: random.Random, path: str, body: str | bytes | None, method: str = "POST") -> Line:
        """Sends it until it is answered, refused for good, or overdue, and returns the last line."""
        overdue = time.monotonic() + REPAIR
        while True:
            last = self.post(dice, path, body, method)[-1]
            if is_answer(last) or is_refusal(last) or time.monotonic() > overdue:
                return last
            time.sleep(0.05)

    def change(self, dice: random.Random, sql: str, number: int) -> Line:
        return self.insist(dice, "/v1/query", json.dumps({"sql": sql, "statement_id": str(number)}))
