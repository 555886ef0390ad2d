"""The corrections' ledger, changed through Flight SQL and the Python client in place of plain HTTP.

A driver's user takes a call that returns for an acknowledgment, and fetches nothing after it. So does this.
"""

import random
import sys
from pathlib import Path

import corrections
import duckdb
from adbc_driver_flightsql import dbapi
from scene import Scene

sys.path.append(str(Path(__file__).parents[2] / "python"))
import ballpark  # noqa: E402

TIMEOUTS = {f"adbc.flight.sql.rpc.timeout_seconds.{call}": "3" for call in ("query", "fetch", "update")}


class Ledger(corrections.Ledger):
    def _execute(self, dice: random.Random, sql: str) -> bool | None:
        driver = dice.choice([self._flight_query, self._flight_update, self._python])
        try:
            driver(dice, sql)
        except (dbapi.Error, ballpark.Error) as error:
            self._record("driver_failed", driver=driver.__name__, error=str(error))
            return None
        return True

    def _load(self, select: str, load_id: str, *flags: str) -> bool | None:
        if flags:
            return super()._load(select, load_id, *flags)
        try:
            rows = duckdb.connect().sql(select).to_arrow_table()
            self._client(random.Random(load_id)).load("ledger", rows, load_id=load_id)
        except ballpark.Error as error:
            self._record("driver_failed", driver="load", error=str(error))
            return None
        return True

    def _flight_query(self, dice: random.Random, sql: str) -> None:
        with self._flight(dice) as connection, connection.cursor() as cursor:
            cursor.execute(sql)

    def _flight_update(self, dice: random.Random, sql: str) -> None:
        with self._flight(dice) as connection, connection.cursor() as cursor:
            cursor.adbc_statement.set_sql_query(sql)
            cursor.adbc_statement.execute_update()

    def _python(self, dice: random.Random, sql: str) -> None:
        self._client(dice).query(sql).exact()

    def _flight(self, dice: random.Random) -> dbapi.Connection:
        header = {"adbc.flight.sql.authorization_header": f"Bearer {self._storm.client.token}"}
        return dbapi.connect(self._urls(dice)[0].replace("http", "grpc"), autocommit=True, db_kwargs=header | TIMEOUTS)

    def _client(self, dice: random.Random) -> ballpark.Client:
        return ballpark.Client(self._urls(dice), self._storm.client.token)

    def _urls(self, dice: random.Random) -> list[str]:
        return [self._storm.cluster.urls()[name] for name in self._storm.client.shuffled(dice)]


def run(scene: Scene) -> None:
    corrections.run(scene, Ledger)
