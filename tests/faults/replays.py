"""Replays: evidence of whether a query that went on in an outage lacked anything.

It may have read what the outage hid beforehand. If so, the healed cluster gives the very same update when it is
resumed from that update's token. If it skipped partitions, the healed cluster, which skips none, gives another.
"""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from client import Client
from record import Event

AT_ONCE = 4


class Replays:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._requests: dict[int, dict] = {}
        self._watched: list[Event] = []
        client.record.listeners.append(self._note_request)

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Keeps the updates of the queries that are already asked."""
        asked = set(self._requests)

        def keep(event: Event) -> None:
            if event["event"] == "update" and event["query"] in asked and event["update"].get("rows"):
                self._watched.append(event)

        with self._client.record.listening(keep):
            yield

    def play(self) -> None:
        """Replays each watched update of the queries that ended exact while they were watched."""
        watched, self._watched = self._watched, []
        finished = {event["query"] for event in watched if event["update"]["state"] == "exact"}
        requests = {it["update"]["resume"]: self._requests[it["query"]] for it in watched if it["query"] in finished}
        with ThreadPoolExecutor(AT_ONCE) as pool:
            list(pool.map(self._client.replay, requests.values(), requests.keys()))

    def _note_request(self, event: Event) -> None:
        if event["event"] == "asked":
            self._requests[event["query"]] = event["request"]
