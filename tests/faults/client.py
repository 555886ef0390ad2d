"""Clients that do what the contract allows and write it all down. They judge nothing."""

import itertools
import json
import math
import random
import socket
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException

from cluster import Cluster
from data import SHAPES, Batch
from record import Recorder

# After this much silence a client takes its query to another coordinator.
SILENCE = 1.5
# A query or a load that gets nowhere for so long is given up, which the judge holds against the cluster.
PATIENCE = 60
BROKEN = (OSError, HTTPException, ValueError)


class Client:
    def __init__(self, cluster: Cluster, record: Recorder, questions: dict = SHAPES) -> None:
        self.cluster, self.record, self.questions = cluster, record, questions
        self.token = cluster.manifest()["token"]
        self.coordinators = cluster.names("coordinator")
        self._queries = itertools.count()

    def shuffled(self, dice: random.Random) -> list[str]:
        return dice.sample(self.coordinators, len(self.coordinators))

    def send(self, coordinator: str, method: str, path: str, body, token: str | None, timeout: float):
        connection = HTTPConnection(self.cluster.urls()[coordinator].removeprefix("http://"), timeout=timeout)
        connection.connect()
        # A refusal may come, and close the connection, before the body has all been sent.
        with suppress(BrokenPipeError, ConnectionResetError):
            connection.request(method, path, body, {} if token is None else {"Authorization": f"Bearer {token}"})
        return connection

    def call(self, coordinator: str, method: str, path: str, body=None, timeout: float = 10) -> tuple[int, str]:
        """The status and the body, or 0 and what went wrong."""
        try:
            with closing(self.send(coordinator, method, path, body, self.token, timeout)) as connection:
                response = connection.getresponse()
                return response.status, response.read().decode()
        except BROKEN as error:
            return 0, repr(error)

    def status(self, coordinator: str = "coordinator-0", timeout: float = 10) -> dict:
        """Empty if there is no answer."""
        status, body = self.call(coordinator, "GET", "/v1/status", timeout=timeout)
        return json.loads(body) if status == 200 else {}

    def explain(self, shape: str, sql: str, wanted: str, **options) -> None:
        self.record("explained", shape=shape, wanted=wanted, plan=self.plan(sql, **options))

    def plan(self, sql: str, **options) -> str:
        return self.call(self.coordinators[0], "POST", "/v1/query", json.dumps({"sql": f"EXPLAIN {sql}", **options}))[1]

    def query(self, shape: str, coordinators: list[str], sql: str | None = None, **options) -> "Query":
        request = {"sql": sql} if sql else {"sql": self.questions[shape].sql(), **self.questions[shape].options}
        return Query(self, next(self._queries), shape, request | options, coordinators)

    def replay(self, request: dict, token: str) -> None:
        """Resumes from a token, only to see the first update that has rows."""
        body, deadline = json.dumps(request | {"resume": token}), time.monotonic() + PATIENCE
        try:
            with closing(self.send(self.coordinators[0], "POST", "/v1/query", body, self.token, 10)) as connection:
                with connection.getresponse() as response:
                    updates = itertools.takewhile(lambda _: time.monotonic() < deadline, map(json.loads, response))
                    self.record("replayed", token=token, update=next((it for it in updates if it.get("rows")), None))
        except BROKEN as error:
            self.record("replayed", token=token, update=None, error=repr(error))

    def load(self, batch: Batch, coordinators: list[str], manner: str = "plain") -> None:
        """Sends a load until it is acknowledged. A torn one is cut short, and must never be seen."""
        described = {name: getattr(batch, name) for name in ("table", "rows", "stamp", "parts")}
        self.record("batch", batch=batch.number, manner=manner, **described)
        path = f"/v1/tables/{batch.table}/load?load_id={batch.table}-{batch.number}{batch.layout}"
        if manner == "torn":
            status, reply = self.call(coordinators[0], "POST", path, batch.body[:-8])
            self.record("load_torn", batch=batch.number, status=status, reply=reply)
            return
        if manner == "hung_up":
            self.record("load_sent", batch=batch.number, coordinator=coordinators[0])
            with suppress(*BROKEN), closing(self.send(coordinators[0], "POST", path, batch.body, self.token, 5)):
                time.sleep(random.Random(batch.number).uniform(0, 0.1))
        orders = [coordinators, coordinators[::-1]][: 2 if manner in ("twins", "repeated") else 1]
        began = time.time()
        with ThreadPoolExecutor(2 if manner == "twins" else 1) as pool:
            list(pool.map(lambda order: self._insist(batch, path, order, began), orders))

    def _insist(self, batch: Batch, path: str, coordinators: list[str], began: float) -> None:
        deadline = time.monotonic() + PATIENCE
        for coordinator in itertools.cycle(coordinators):
            self.record("load_sent", batch=batch.number, coordinator=coordinator)
            status, reply = self.call(coordinator, "POST", path, batch.body, timeout=5 + batch.rows / 30_000)
            if status == 200:
                self.record("load_acknowledged", batch=batch.number, reply=json.loads(reply))
                if batch.stamp and self.cluster.names("worker"):
                    self.record("load_found", batch=batch.number, hosts=self.cluster.hosts_with(batch.stamp, began))
                return
            self.record("load_failed", batch=batch.number, status=status, reply=reply)
            if time.monotonic() > deadline:
                self.record("load_given_up", batch=batch.number)
                return
            time.sleep(0.2)


class Query:
    """One question, carried from coordinator to coordinator until it ends."""

    def __init__(self, client: Client, number: int, shape: str, request: dict, coordinators: list[str]) -> None:
        self._client, self._shape, self._request = client, shape, request
        self._coordinators = itertools.cycle(coordinators)
        self.number = number
        self.last: dict | None = None
        self._cancelled, self._refusals = False, 0
        self._socket: socket.socket | None = None

    def run(
        self,
        react: Callable[[dict], str | None] = lambda update: None,
        patience: float = PATIENCE,
        by: str = "",
        refusals: float = math.inf,
    ) -> None:
        """`react` sees each update, and may answer "move" to another coordinator, or "disconnect".

        After so many `refusals` for overload, the client leaves.
        """
        self._record("asked", shape=self._shape, request=self._request, by=by)
        deadline = time.monotonic() + patience
        while time.monotonic() < deadline:
            with closing(self._updates(next(self._coordinators))) as updates:
                for update in updates:
                    if update["state"] == "failed" and update["error"].get("transient"):
                        break
                    self.last = update
                    if update["state"] not in ("running", "waiting"):
                        return
                    reaction = react(update)
                    if reaction == "disconnect":
                        return self._record("disconnected")
                    if reaction == "move" or time.monotonic() > deadline:
                        break
            if self._cancelled:
                return
            if self._refusals >= refusals:
                return self._record("disconnected")
            time.sleep(0.05)
        self._record("given_up", patience=patience)

    def cancel(self, coordinator: str) -> bool:
        """Says whether the cancel was accepted."""
        self._cancelled = True
        self._record("cancel_sent", coordinator=coordinator)
        status, reply = self._client.call(coordinator, "DELETE", f"/v1/query/{self.last['query_id']}", timeout=3)
        self._record("cancel_answered", status=status, reply=reply)
        return status == 200

    def refocus(self, coordinator: str, focus: dict | None) -> None:
        self._request = self._request | {"focus": focus}
        self._record("focus_sent", coordinator=coordinator, focus=focus)
        path = f"/v1/query/{self.last['query_id']}/focus"
        status, reply = self._client.call(coordinator, "PUT", path, json.dumps(focus), timeout=3)
        self._record("focus_answered", status=status, reply=reply)

    def hang_up(self) -> None:
        """Disconnects from another thread, without waiting for an update."""
        self._cancelled = True
        self._record("disconnected")
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _updates(self, coordinator: str) -> Iterator[dict]:
        client = self._client
        resume = {"resume": self.last["resume"]} if self.last else {}
        self._record("sent", coordinator=coordinator, resumes=bool(resume))
        try:
            body = json.dumps(self._request | resume)
            with closing(client.send(coordinator, "POST", "/v1/query", body, client.token, SILENCE)) as connection:
                self._socket = connection.sock
                with connection.getresponse() as response:
                    if response.status != 200:
                        self._refusals += response.status == 429
                        return self._record("refused", status=response.status, reply=response.read().decode())
                    for line in response:
                        update = json.loads(line)
                        self._record("update", coordinator=coordinator, update=update)
                        yield update
        except TimeoutError:
            self._record("silence", coordinator=coordinator)
        except BROKEN as error:
            self._record("broken", coordinator=coordinator, error=repr(error))

    def _record(self, event: str, **fields) -> None:
        self._client.record(event, query=self.number, **fields)
