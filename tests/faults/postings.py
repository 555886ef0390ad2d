"""The changes by key of merges.py, each as the end of a transaction that first inserts a *posting* into another table.

A posting names its writer and its lot, so the two tables must agree in every snapshot. Its primary key tells a writer whether
an attempt that got no reply has gone in. Some transactions fail at their end, or are hung up on. Their postings have negative ids.
"""

import random
import threading
import time
from contextlib import closing
from functools import partial
from urllib.parse import urlsplit

import merges
import psycopg
from merges import COUNTERS, KEYS, Lots
from scene import Scene
from statements import Line, is_answer
from storm import REPAIR, Storm
from zones import ZONES, Region

COUNTED = [
    f"SELECT lot, {writer} AS writer, 0 AS posted, 0 AS abandoned, {counter} AS counted FROM tallies WHERE {counter} > 0"
    for writer, counter in enumerate(COUNTERS)
]
BOOKS = f"""SELECT lot, writer, SUM(posted), SUM(abandoned), SUM(counted) FROM (
    {" UNION ALL ".join(COUNTED)} UNION ALL SELECT lot, writer, 1, (id < 0)::INT, 0 FROM postings) GROUP BY 1, 2"""
MANNERS = ["one message", "pipeline", "waits for the reply"]
# The states after which a client is told to try again: overtaken, unknown, and the transient ones.
PASSING = ("40001", "40003", "53", "57", "08")
# A coordinator that is paused would hold a writer until the fault ends, and the fault waits for the writer.
ATTEMPT_SECONDS = 5


class Postings(Lots):
    def __init__(self, scene: Scene, storm: Storm) -> None:
        super().__init__(scene, storm)
        self._cluster = storm.cluster
        table = "CREATE TABLE postings (id BIGINT PRIMARY KEY, writer INT, lot BIGINT)"
        assert is_answer(last := self._statements.ask(scene.dice, table)[-1]), last

    def send(self, dice: random.Random, writer: int, lot: int, number: int, sql: str) -> Line:
        post = f"INSERT INTO postings VALUES ({{}}, {writer}, {lot})".format
        if dice.random() < 0.2:
            twice = "UPDATE tallies SET lot = s.lot FROM (VALUES (0, 1), (0, 2)) s(id, lot) WHERE s.id = tallies.id"
            manner, last = dice.choice([("hangs up", sql), (dice.choice(MANNERS), twice)])
            self._record("batch_abandoned", manner=manner, outcome=self._attempt(dice, manner, post(-number), last))
        overdue = time.monotonic() + REPAIR
        while True:
            state, message = outcome = self._attempt(dice, manner := dice.choice(MANNERS), post(number), sql)
            self._record("batch_tried", change=number, manner=manner, outcome=outcome)
            if state == "00000" or state == "23505" and "postings" in message:
                return {"state": "exact"}
            # Dropping a column may turn a statement back, and that has no state of its own.
            if not (state.startswith(PASSING) or "altered meanwhile" in message) or time.monotonic() > overdue:
                return {"error": {"code": state, "message": message}}
            time.sleep(0.05)

    def read(self, dice: random.Random, over: threading.Event) -> bool:
        record = partial(self._record, look=next(self._numbers))
        record("look_began")
        if is_answer(last := self._statements.ask(dice, BOOKS, max_rows=1)[-1]):
            record("books_read", keys=KEYS, cells=[list(map(int, row)) for row in last["rows"]])
        return super().read(dice, over) and is_answer(last)

    def _attempt(self, dice: random.Random, manner: str, first: str, last: str) -> tuple[str, str]:
        """The SQLSTATE and the message that the transaction ended with."""
        manifest = self._cluster.manifest()
        address = f"postgres://any:{manifest['token']}@{urlsplit(dice.choice(manifest['urls'])).netloc}/ballpark"
        outcomes = [("08000", "no reply")]

        def converse() -> None:
            try:
                with closing(psycopg.connect(address, autocommit=True, connect_timeout=2)) as db:
                    transact(db, manner, first, last)
                outcomes.append(("00000", ""))
            except psycopg.Error as error:
                outcomes.append((error.sqlstate or "08000", str(error)))

        (thread := threading.Thread(target=converse, daemon=True)).start()
        thread.join(ATTEMPT_SECONDS)
        return outcomes[-1]


def transact(db: psycopg.Connection, manner: str, first: str, last: str) -> None:
    if manner == "one message":
        db.execute(f"{first}; {last}")
        return
    with db.pipeline():
        db.execute(first)
        cursor = db.execute(last)
        if manner != "pipeline":
            try:
                cursor.fetchall()
            except psycopg.ProgrammingError as error:
                # Fetching waits for the reply without a Sync. Then the driver itself complains that it has no rows.
                if error.sqlstate:
                    raise
        if manner == "hangs up":
            db.close()


run = partial(merges.run, kept_in=Postings)


def in_zones(scene: Scene) -> None:
    """Each zone in turn is destroyed with its disks. In the end each zone's workers must answer alone."""
    region = Region(scene, workers=9)
    storm, books = region.storm, Postings(scene, region.storm)
    with region.working(), books.working():
        for zone in scene.dice.sample(ZONES, len(ZONES)):
            with region.without("destroy", region.nodes([zone])):
                books.await_writes_since(books.acknowledged.copy())
            storm.settle()
    region.audit(also=books.audit)
