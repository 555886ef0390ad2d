"""The ledger of corrections.py, kept in other ways: by many writers in transactions, and under a retention."""

import random
import threading
from collections.abc import Callable
from contextlib import closing
from functools import partial
from urllib.parse import urlsplit

import corrections
import psycopg
from cluster import wait_for
from corrections import LOTS, ROWS, Ledger
from scene import Scene
from storm import REPAIR, Storm

WRITERS = 8
# A step's kind, the count and the sum that it leaves in its lot, and what takes it. That says if it was acknowledged.
Step = tuple[str, int, int, Callable[[], bool | None]]


def insert(lot: int, day: str = "2026-02-01") -> str:
    return f"INSERT INTO ledger VALUES ({LOTS * ROWS + lot}, {lot}, 1, '{day}')"


class InTransactions(Ledger):
    """No state within a transaction is recorded as possible, so a reader who sees one breaks the judge's rule."""

    def steps(self, dice: random.Random, lot: int) -> list[Step]:
        add, update = insert(lot), f"UPDATE ledger SET n = n + 1 WHERE lot = {lot}"
        say = partial(self._say, dice)

        def commit_after_giving_up() -> bool | None:
            say(add, add, hangs_up=True)
            say(add, add, insert(lot, "no day"))
            return say(add, add, add)

        return [
            ("inserts", ROWS + 3, ROWS + 3, commit_after_giving_up),
            ("insert and update", ROWS + 4, 2 * (ROWS + 4), partial(say, add, update)),
            ("inserts", ROWS + 6, 2 * (ROWS + 5), partial(say, add, add)),
            ("insert and delete", 0, 0, partial(say, add, f"DELETE FROM ledger WHERE lot = {lot}")),
        ]

    def _say(self, dice: random.Random, *statements: str, hangs_up: bool = False) -> bool | None:
        """As one batch, which is a transaction. One that `hangs_up` does so before its Sync."""
        manifest = self._storm.cluster.manifest()
        address = f"postgres://any:{manifest['token']}@{urlsplit(dice.choice(manifest['urls'])).netloc}/ballpark"
        acknowledged = threading.Event()

        def converse() -> None:
            try:
                db = psycopg.connect(address, autocommit=True, connect_timeout=2)
                with closing(db), db.pipeline():
                    for statement in statements:
                        db.execute(statement)
                    if hangs_up:
                        db.execute("SELECT 1").fetchall()
                        db.close()
                acknowledged.set()
            except psycopg.Error as error:
                self._record("batch_failed", error=str(error))

        # A coordinator that is paused would hold the writer until the fault ends, which waits for the writer.
        (thread := threading.Thread(target=converse, daemon=True)).start()
        thread.join(REPAIR / 4)
        return acknowledged.is_set() or None


class UnderRetention(Ledger):
    """The ledger's first day is just within its retention, so counting from any later day takes rows from its lots."""

    def __init__(self, scene: Scene, storm: Storm) -> None:
        super().__init__(scene, storm)
        assert self._execute(scene.dice, "ALTER TABLE ledger SET (retention = '89 days')")

    def steps(self, dice: random.Random, lot: int) -> list[Step]:
        stray = f"SELECT 0::BIGINT AS id, {lot}::BIGINT AS lot, 5::BIGINT AS n, current_date AS day"

        def has_expired() -> bool:
            last = self._ask(dice, f"SELECT COUNT(*) FROM ledger WHERE lot = {lot} AND day < '2026-01-01'")
            return last.get("state") == "exact" and last["rows"] == [[0]]

        def expire_an_old_row() -> bool | None:
            # The state that was sent has the row. This is the one that must follow by itself.
            self._record(
                "correction_sent", correction=next(self._numbers), lot=lot, kind="expiry", state=[ROWS + 1, ROWS + 5]
            )
            return self._execute(dice, insert(lot, "2025-01-01")) and wait_for(has_expired, REPAIR, every=0.5) or None

        return [
            ("stray", ROWS + 1, ROWS + 5, partial(self._load, stray, f"stray-{lot}")),
            ("expiry", ROWS + 2, ROWS + 6, expire_an_old_row),
            ("undo", ROWS, ROWS, partial(self._undo, dice, f"stray-{lot}")),
        ]


transactions = partial(corrections.run, kept_in=InTransactions, correctors=WRITERS)
retention = partial(corrections.run, kept_in=UnderRetention)
