"""Queries that carry on through another coordinator, and loads that are safe to send twice."""

from __future__ import annotations

import io
import json
import os
import random
import re
import time
import uuid
from collections import deque
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from datetime import date, datetime, timezone
from decimal import Decimal
from functools import cache
from http.client import HTTPResponse
from typing import Any, Literal
from urllib.parse import quote, urlencode

import pyarrow as pa

from ._connection import Coordinators, Error, Interrupted, NotConnected
from ._containers import require_items, to_table
from ._embedded import Embedded
from ._update import ROWS_SHOWN, Update

#: A live coordinator writes at least once a second.
SILENCE = 1.5
#: One that takes longer to show that it is alive is not given a query, which would wait out a silence.
GLANCE = 0.3
#: Sending a load again is dear, and a busy cluster takes it slowly.
LOAD_SILENCE = 30.0
#: How long a query that has begun waits for some coordinator to carry it on.
OUTAGE = 60.0
#: How often each coordinator is tried before concluding that the cluster is not there.
LAPS = 3
EVERY_GROUP = 2**31
NANOSECONDS = "a parameter has nanoseconds, which would be lost; round it first"
BATCH_BYTES = 8 << 20
#: Any other statement may have taken effect though its reply was lost, so it is never sent twice. The comments are
#: only those whose end is beyond doubt: they hold no other comment, and no lone carriage return.
ONLY_READS = re.compile(
    r"([\s;(]|--[^\r\n]*\r?\n|/\*([^*/]|\*(?!/)|/(?!\*))*\*/)*"
    r"(select|with|from|values|show|describe|desc|explain)\b",
    re.IGNORECASE,
)
COMMENT_START = re.compile(r"[\s;(]*(?P<mark>/\*|--[^\r\n]*[\r\n])")
COMMENT_MARK = re.compile(r".*?(?P<mark>/\*|\*/)", re.DOTALL)
#: A change that fails with another code, or that may be asked for again, has changed nothing.
MAY_HAVE_CHANGED = ("outcome_unknown", "catalog_full", "unreachable")


@dataclass(frozen=True)
class Loaded:
    rows: int
    snapshot: int
    #: A load with this id had been acknowledged before, so nothing was added.
    repeated: bool
    #: The table has since been emptied, or restored to a version without those rows. Another id loads them again.
    taken_out: bool = False


class Client:
    """A cluster. The arguments default to BALLPARK_URL, BALLPARK_TOKEN and BALLPARK_CA.

    With neither a URL nor a token it is the embedded cluster, whose queries may read files. That starts now, and
    stops once its last client is closed or gone.
    """

    def __init__(
        self, url: str | Sequence[str] | None = None, token: str | None = None, *, ca: str | None = None
    ) -> None:
        url = url or os.environ.get("BALLPARK_URL", "")
        token = token or os.environ.get("BALLPARK_TOKEN", "")
        self._embedded = None if url or token else Embedded()
        if self._embedded:
            url, token = self._embedded.url, self._embedded.token
        urls = [one.strip() for one in (url.split(",") if isinstance(url, str) else url)]
        self._coordinators = Coordinators(urls, token, ca or os.environ.get("BALLPARK_CA"))

    def close(self) -> None:
        if self._embedded:
            self._embedded.release()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def query(
        self,
        sql: str,
        parameters: Sequence[object] = (),
        *,
        confidence: float = 0.95,
        seed: int | None = None,
        largest: int | Literal["all"] | None = None,
        max_rows: int | None = None,
        max_step: float | None = None,
        focus: tuple[str, Iterable[object]] | None = None,
    ) -> Query:
        """A query, which runs when it is iterated or asked for an answer. A change runs only the first time.

        `parameters` are the values of `$1`, `$2` and so on. A list stands for its items, as in `IN $1`.

        `largest` is how many of the largest groups `until` and `relative_error` are about: 20 unless it is given.
        `max_rows` is how many groups an estimate carries: by default 1,000 when iterating, and all of them
        for `until`. `max_step` is the largest share of an input to read between two updates. `focus`, such as
        `("lane_id", [417, 9])`, names groups to read first, which then decide `until` in place of the largest.
        """
        require_items(parameters, "the parameters", in_order=True)
        if focus:
            require_items(focus[1], "the groups of a focus", in_order=False)
        fields = {
            "sql": sql,
            "parameters": [_parameter(value) for value in parameters] or None,
            "confidence": confidence,
            "seed": seed,
            "largest": largest,
            "max_rows": max_rows,
            "in_view": ROWS_SHOWN,
            "max_step": max_step,
            "focus": focus and {"column": focus[0], "values": [str(value) for value in focus[1]]},
        }
        return Query(self, {name: value for name, value in fields.items() if value is not None})

    def load(
        self,
        table: str,
        data: Any,
        *,
        shard_key: str | None = None,
        time_column: str | None = None,
        primary_key: str | Sequence[str] = (),
        upsert: bool = False,
        version_column: str | None = None,
        operation_column: str | None = None,
        load_id: str | None = None,
    ) -> Loaded:
        """Appends a pandas, Polars or Arrow table, wholly or not at all, and returns once it is acknowledged.

        The table is created if there is none. A pandas index is loaded too, if it has a name.

        With `upsert`, which the two columns imply, a row replaces the one that has its primary key, unless that one has a
        higher value in `version_column`. A row with "delete" or "d" in `operation_column` deletes it.
        """
        rows = to_table(data)
        if load_id == "":
            raise ValueError("a load_id cannot be empty; leave it out for a random one")
        key = [primary_key] if isinstance(primary_key, str) else primary_key
        options = {
            "shard_key": shard_key,
            "time_column": time_column,
            "primary_key": ",".join('"' + name.replace('"', '""') + '"' for name in key),
            "upsert": "true" if upsert else None,
            "version_column": version_column,
            "operation_column": operation_column,
            "load_id": str(uuid.uuid4()) if load_id is None else str(load_id),
            "id_is_random": "true" if load_id is None else None,
        }
        routes = f"/v1/tables/{quote(table, safe='')}"
        failures = 0
        while True:
            try:
                url = self._coordinators.choose()
                # Other tables may have had a given id. These find the load again if its own is renamed.
                if load_id is not None and "since" not in options:
                    with self._coordinators.request(
                        url, f"{routes}/sources", None, LOAD_SILENCE, slow=True
                    ) as reply:
                        sources = json.load(reply)
                    options |= {"table_id": sources["table_id"], "since": sources["snapshot"]}
                path = f"{routes}/load?" + urlencode({k: v for k, v in options.items() if v})
                with self._coordinators.request(
                    url, path, _arrow_stream(rows), LOAD_SILENCE, slow=True
                ) as reply:
                    return Loaded(**json.load(reply))
            except Error as error:
                failures += 1
                if not error.transient:
                    if failures == 1:
                        raise
                    advice = "An earlier attempt may have taken effect, so repeat it only with"
                    raise Error(error.code, f"{error}. {advice} load_id={options['load_id']!r}") from error
                if failures >= LAPS * len(self._coordinators):
                    advice = f"To be sure that it lands once, repeat it with load_id={options['load_id']!r}"
                    raise Error(error.code, f"{error}. {advice}", transient=True) from error
                time.sleep(_pause(failures + 1, error))


def query(sql: str, parameters: Sequence[object] = (), **options: Any) -> Query:
    """`Client().query`, on one client that lasts as long as this process."""
    return _default_client().query(sql, parameters, **options)


@cache
def _default_client() -> Client:
    return Client()


class Query:
    def __init__(self, client: Client, request: dict[str, Any]) -> None:
        self._coordinators = client._coordinators
        self._embedded = client._embedded
        self._request = request
        #: Of a change: whether it may have taken effect, and its last update once that is known.
        self._is_sent = False
        self._outcome: Update | None = None

    def __iter__(self) -> Generator[Update, None, None]:
        """Every update, up to the exact one. Leaving the loop cancels the query."""
        return self._updates(self._request)

    def until(
        self, relative_error: float | str, *, share: float | None = None, columns: str | Sequence[str] = ()
    ) -> Update:
        """The first answer whose largest groups are this close, such as 0.01 for 1%.

        It may also be a width such as "±5", or "sign" for each value's sign, or several with commas, of which any will do.
        With a `share`, such as 0.95, that share of all the groups must be. If `columns` are named, only those count.
        """
        rule: dict[str, object] = {"columns": [columns] if isinstance(columns, str) else list(columns)}
        if share is not None:
            rule |= {"share": share, "largest": "all"}
        return self._last({"max_rows": EVERY_GROUP, **rule, **self._request, "until": relative_error})

    def exact(self) -> Update:
        return self._last({**self._request, "max_rows": 1})

    def show(self, until: float | str | None = None) -> None:
        """Runs the query in a notebook, as a table that is redrawn with each update."""
        from IPython.display import DisplayHandle

        place: Any = DisplayHandle()  # type: ignore[no-untyped-call]
        place.display({"text/plain": "Starting"}, raw=True)
        drawn_at, update = 0.0, None
        try:
            with closing(self._updates({**self._request, "until": until})) as updates:
                for update in updates:
                    if update.state != "running" or time.monotonic() > drawn_at + 0.1:
                        place.update(update)
                        drawn_at = time.monotonic()
        except KeyboardInterrupt as interrupt:
            changed_nothing = isinstance(interrupt, Interrupted) and interrupt.committed is False
            if update and (changed_nothing or ONLY_READS.match(self._request["sql"])):
                place.update(update._cancelled())
            raise

    def __repr__(self) -> str:
        if self._is_sent:
            return f"<Query, a change that has been sent: {self._request['sql']!r}>"
        return f"<Query, not run until it is iterated or asked for an answer: {self._request['sql']!r}>"

    def _ipython_display_(self) -> None:
        self.show()

    def _last(self, request: dict[str, Any]) -> Update:
        (last,) = deque(self._updates(request), maxlen=1)
        if last.state == "cancelled":
            raise Error("cancelled", "the query was cancelled")
        return last

    def _updates(self, request: dict[str, Any]) -> Generator[Update, None, None]:
        return self._send(request) if ONLY_READS.match(_past_comments(request["sql"])) else self._send_once(request)

    def _send_once(self, request: dict[str, Any]) -> Generator[Update, None, None]:
        """A change is sent again only if it is known to have changed nothing."""
        if self._outcome:
            yield self._outcome
            return
        if self._is_sent:
            advice = "it may have taken effect, so look before you make a new query of it"
            raise Error("outcome_unknown", f"this change has been sent already, and {advice}")
        self._is_sent = True
        try:
            with closing(self._send(request)) as updates:
                for update in updates:
                    self._is_sent = update.state not in ("cancelled", "stopped")
                    self._outcome = update if update.state == "exact" else None
                    yield update
        except Interrupted as interrupt:
            self._is_sent = interrupt.committed is not False
            raise
        except Error as error:
            self._is_sent = error.code in MAY_HAVE_CHANGED and not error.transient
            raise

    def _send(self, request: dict[str, Any]) -> Generator[Update, None, None]:
        if self._embedded:
            request = {**request, "sql": self._embedded.load_files_of(request["sql"])}
        repeatable = ONLY_READS.match(request["sql"])
        last: dict[str, Any] = {}
        give_up_at, failures = None, 0
        while True:
            laps = failures // len(self._coordinators)
            # Patience grows while nobody answers, so that a busy cluster is not asked over and over.
            patience = SILENCE * 2 ** min(laps, 4) if repeatable else OUTAGE
            resume, has_begun = last.get("resume"), False
            try:
                body = json.dumps({**request, "resume": resume}).encode()
                url = self._coordinators.choose_alive(GLANCE if repeatable else SILENCE)
                with self._coordinators.request(url, "/v1/query", body, patience) as reply:
                    has_begun = True
                    for fields in _read_updates(reply) if repeatable else self._follow_change(url, reply):
                        # While a coordinator replays, what has been shown is still the newest answer.
                        if fields["resume"] == resume and not fields["rows"] and fields["state"] != "exact":
                            fields = {**last, "state": fields["state"], "unreachable": fields["unreachable"]}
                        yield Update(fields, request["confidence"], request.get("until") is not None)
                        if fields["state"] not in ("running", "waiting"):
                            return
                        last, give_up_at = fields, time.monotonic() + OUTAGE
                        # Only progress ends the backoff. A slow coordinator may well manage a first line.
                        if fields["resume"] != resume:
                            failures = 0
                    raise ConnectionError("it closed the connection")
            except KeyboardInterrupt as interrupt:
                if repeatable or isinstance(interrupt, Interrupted):
                    raise
                raise Interrupted(None) from None
            except Error as error:
                failures += 1
                hopeless = (
                    time.monotonic() > give_up_at
                    if give_up_at
                    else failures >= LAPS * len(self._coordinators)
                )
                if not repeatable and error.code in ("outcome_unknown", "catalog_full"):
                    raise Error(error.code, str(error)) from error
                # Any other refusal of a coordinator's own comes before any work.
                never_began = isinstance(error.__cause__, NotConnected) or error.code != "unreachable"
                if not repeatable and error.code == "unreachable" and (has_begun or not never_began):
                    advice = "it may have taken effect, so look before you run it again"
                    raise Error(error.code, f"{advice}: {error}") from error
                if hopeless or not (error.transient and (repeatable or never_began and not has_begun)):
                    raise
                if failures % len(self._coordinators) == 0:
                    time.sleep(_pause(failures // len(self._coordinators), error))

    def _follow_change(self, url: str, reply: HTTPResponse) -> Iterator[dict[str, Any]]:
        """On Ctrl-C the connection stays open until the outcome is known, since closing it could cut a commit short."""
        query_id = None
        try:
            for fields in _read_updates(reply):
                query_id = fields["query_id"]
                yield fields
        except KeyboardInterrupt:
            if query_id is None:
                raise
            raise Interrupted(self._coordinators.cancel_change(url, query_id, OUTAGE)) from None


def _past_comments(sql: str) -> str:
    """What follows the comments that it begins with, which may hold others."""
    rest, depth = sql, 0
    while True:
        mark = (COMMENT_MARK if depth else COMMENT_START).match(rest)
        if not mark:
            return "" if depth else rest
        depth += {"/*": 1, "*/": -1}.get(mark["mark"], 0)
        rest = rest[mark.end() :]


def _read_updates(reply: HTTPResponse) -> Iterator[dict[str, Any]]:
    for line in reply:
        fields = json.loads(line)
        if "error" in fields:
            raise Error(**fields["error"])
        yield {**fields, "rows": _read_rows(reply, fields["row_count"])}


def _read_rows(reply: HTTPResponse, count: int) -> pa.Table:
    """Arrow takes a stream that breaks off between two batches for a whole one."""
    with suppress(pa.ArrowInvalid):
        if len(rows := pa.ipc.open_stream(reply).read_all()) == count:
            return rows
    raise ConnectionError("it broke off in the middle of an answer")


def _parameter(value: Any) -> Any:
    """JSON cannot tell a date, a decimal or a large integer from other things, so each value has its SQL type."""
    if isinstance(value, (str, type(None), bool)):
        return value
    if type(value).__module__ == "numpy" and value.dtype.kind == "m":
        raise TypeError("a parameter cannot be a timedelta; give text, a number, a date, or a list")
    if type(value).__module__ == "numpy" and value.dtype.kind == "M" and any(type(it) is int for it in value.ravel().tolist()):
        # As they stand, these would become integers.
        given, value = value, value.astype("M8[us]")
        if (given > value).any():
            raise ValueError(NANOSECONDS)
        if any(type(it) is int for it in value.ravel().tolist()):
            raise ValueError("a parameter is outside the years 1 to 9999; give it as text")
    if isinstance(value, datetime):
        if getattr(value, "nanosecond", 0) > 0:
            raise ValueError(NANOSECONDS)
        return {"type": "TIMESTAMP", "value": (value.astimezone(timezone.utc) if value.tzinfo else value).isoformat()}
    for kind, sql_type in [(int, "BIGINT"), (float, "DOUBLE"), (Decimal, "DECIMAL"), (date, "DATE")]:
        if isinstance(value, kind):
            return {"type": sql_type, "value": f"{value:f}" if kind is Decimal else str(value)}
    if isinstance(value, (list, tuple, set, frozenset, range)):
        return [_parameter(item) for item in value]
    if hasattr(value, "tolist"):  # NumPy's numbers and arrays, and pandas' columns
        return _parameter(value.tolist())
    raise TypeError(f"a parameter cannot be a {type(value).__name__}; give text, a number, a date, or a list")


def _pause(failures: int, error: Error) -> float:
    """It doubles, and varies, so that clients who failed together do not come back together."""
    return (error.code == "overloaded") + min(0.2 * 2.0 ** min(failures - 1, 4), 2) * random.uniform(1, 2)


def _pieces(batch: pa.RecordBatch) -> list[pa.RecordBatch]:
    """Long rows may lie together. A dictionary is as large in an empty slice, so it does not count."""
    if len(batch) < 2 or batch.nbytes - batch.slice(0, 0).nbytes <= 2 * BATCH_BYTES:
        return [batch]
    return _pieces(batch.slice(0, len(batch) // 2)) + _pieces(batch.slice(len(batch) // 2))


def _arrow_stream(rows: pa.Table) -> Iterator[bytes]:
    """The end marker comes only after the last batch, and a coordinator commits nothing without it."""
    sink = io.BytesIO()
    # A slice of a string view would carry all the strings of its column with it.
    plain = [
        field.with_type(pa.large_string()) if field.type == pa.string_view() else field
        for field in rows.schema
    ]
    rows = rows.cast(pa.schema(plain))
    writer = pa.ipc.new_stream(sink, rows.schema)
    batches = rows.to_batches(max_chunksize=max(1, BATCH_BYTES * len(rows) // max(1, rows.nbytes)))
    for batch in (piece for batch in batches for piece in _pieces(batch)):
        writer.write_batch(batch)
        yield sink.getvalue()
        sink.seek(0)
        sink.truncate()
    writer.close()
    yield sink.getvalue()
