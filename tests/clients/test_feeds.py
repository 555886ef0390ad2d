"""Loads that upsert and delete by key: from Python, from files, from Debezium's records, and from a Delta table."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import Request, urlopen

import ballpark
import deltalake
import pyarrow as pa
import pytest
from conftest import Cluster

BY_VERSION = {"primary_key": "id", "version_column": "version", "operation_column": "op"}


def test_changes_in_any_order_leave_the_newest_of_each_key(cluster: Cluster, table: str) -> None:
    dice = random.Random(1)
    changes = [
        {"id": f"key {int(dice.paretovariate(0.3)) % 400}", "version": version, "op": dice.choice("ccuud")}
        for version in range(3000)
    ]
    newest = {change["id"]: change for change in changes}
    dice.shuffle(changes)

    def send(batch: int) -> bool:
        # Each batch is sent twice, at about the same time, to both coordinators.
        client, first = ballpark.Client(cluster.urls[batch % 2], cluster.token), batch // 2 * 100
        rows = pa.Table.from_pylist(changes[first : first + 100])
        loaded = client.load(table, rows, load_id=f"batch {first}", **BY_VERSION)
        assert loaded.rows == 100
        return loaded.repeated

    with ThreadPoolExecutor(6) as pool:
        assert sum(pool.map(send, range(60))) == 30
    wanted = sorted([key, change["version"]] for key, change in newest.items() if change["op"] != "d")
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == wanted


def test_a_deleted_key_stays_deleted_until_its_table_is_emptied(cluster: Cluster, table: str, tmp_path: Path) -> None:
    client = ballpark.Client(cluster.urls, cluster.token)

    def rows_after(name: str, op: str, version: int) -> list[list[int]]:
        client.load(name, {"id": [1], "version": [version], "op": [op]}, **BY_VERSION)
        return cluster.sql(f"SELECT version FROM {name}")

    assert rows_after(table, "delete", 10) == []
    cluster.sql(f"ALTER TABLE {table} RENAME TO {table}_2")
    table = f"{table}_2"
    cluster.run("backup", tmp_path)
    cluster.sql(f"DROP TABLE {table}")
    assert not [name for name, *_ in cluster.sql("SHOW TABLES") if name.startswith(table)]
    cluster.run("restore", tmp_path, table)
    assert rows_after(table, "insert", 9) == []
    assert rows_after(table, "insert", 11) == [[11]]
    assert rows_after(table, "delete", 10) == [[11]]
    cluster.sql(f"TRUNCATE {table}")
    assert rows_after(table, "insert", 1) == [[1]]


def test_tombstones_swallow_no_sound_row(cluster: Cluster, table: str) -> None:
    client = ballpark.Client(cluster.urls, cluster.token)

    def rows_after(op: str, load_id: str, by: str = "version", **versions: int) -> list[list[int]]:
        row = {"id": [1], "op": [op]} | {name: [version] for name, version in versions.items()}
        client.load(table, row, load_id=load_id, **BY_VERSION | {"version_column": by})
        return cluster.sql(f"SELECT {by} FROM {table}")

    assert rows_after("d", "a", version=5, lsn=0) == []
    assert rows_after("d", "mistaken", version=10**15, lsn=0) == []
    cluster.run("undo", table, "mistaken")
    assert rows_after("c", "b", version=4, lsn=0) == []
    assert rows_after("c", "c", version=6, lsn=0) == [[6]]

    assert rows_after("d", "d", version=7, lsn=0) == []
    with pytest.raises(ballpark.Error, match="by the version column version"):
        rows_after("c", "e", by="lsn", version=8, lsn=1)
    cluster.sql(f"ALTER TABLE {table} RENAME COLUMN version TO clock")
    assert rows_after("c", "f", by="clock", clock=6, lsn=1) == []
    cluster.sql(f"ALTER TABLE {table} DROP COLUMN clock")
    assert rows_after("c", "g", by="lsn", lsn=1) == [[1]]


def test_a_repeated_truncate_leaves_later_tombstones(cluster: Cluster, table: str) -> None:
    client = ballpark.Client(cluster.urls, cluster.token)

    def truncate() -> None:
        body = json.dumps({"sql": f"TRUNCATE {table}", "statement_id": "once"}).encode()
        headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
        with urlopen(Request(f"{cluster.urls[0]}/v1/query", body, headers)) as reply:
            assert json.loads(reply.readlines()[-1])["state"] == "exact"

    client.load(table, {"id": [1], "version": [50], "op": ["d"]}, **BY_VERSION)
    truncate()
    client.load(table, {"id": [1, 2], "version": [1, 9], "op": ["c", "d"]}, **BY_VERSION)
    truncate()
    client.load(table, {"id": [2], "version": [8], "op": ["c"]}, **BY_VERSION)
    assert cluster.sql(f"SELECT id FROM {table}") == [[1]]


def test_a_bad_upsert_changes_nothing(cluster: Cluster, table: str) -> None:
    client, good = ballpark.Client(cluster.urls, cluster.token), {"id": [1, 2], "version": [1, 1], "op": ["c", "c"]}
    with pytest.raises(ballpark.Error, match="primary key"):
        client.load(table, good, upsert=True)
    client.load(table, good, load_id="first", **BY_VERSION)
    for words, flaw in [
        ("NULL", {"id": [3, None]}),
        ("NULL", {"version": [2, None]}),
        ("no operation", {"op": ["d", "x"]}),
    ]:
        with pytest.raises(ballpark.Error, match=words):
            client.load(table, good | flaw, **BY_VERSION)
    with pytest.raises(ballpark.Error, match="NaN"):
        client.load(f"{table}_floats", good | {"version": [1.0, float("nan")]}, **BY_VERSION)
    with pytest.raises(ballpark.Error, match="was used before"):
        client.load(table, good | {"op": ["c", "d"]}, load_id="first", **BY_VERSION)
    feed = ballpark.Client(cluster.urls, cluster.issue(f"feed_{table}", "--role", "loader"))
    cluster.sql(f"GRANT UPDATE ON {table} TO feed_{table}")
    with pytest.raises(ballpark.Error, match="GRANT DELETE"):
        feed.load(table, good, **BY_VERSION)
    feed.load(table, {"id": [2], "version": [0]}, upsert=True)
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == [[1, 1], [2, 0]]


def test_the_command_line_upserts_and_undoes(cluster: Cluster, table: str) -> None:
    flags = ["--primary-key", "lane,day", "--operation-column", "op"]
    cluster.run(
        "load", table, "-", *flags, input="op,lane,day,cost\nI,a,2026-01-01,1\nI,b,2026-01-01,2\nU,a,2026-01-01,3\n"
    )
    changes = "lane,day,cost,op\nb,2026-01-01,,D\na,2026-01-02,4,I\na,2026-01-01,5,U\n"
    cluster.run("load", table, "-", *flags, "--load-id", "second", input=changes)
    rows = f"SELECT lane, cost FROM {table} ORDER BY cost"
    assert cluster.sql(rows) == [["a", 4], ["a", 5]]
    cluster.run("undo", table, "second")
    assert cluster.sql(rows) == [["b", 2], ["a", 3]]


def test_debezium_records_load_as_their_changes(cluster: Cluster, table: str) -> None:
    columns = [
        {"field": "id", "type": "int64"},
        {"field": "day", "type": "int32", "name": "io.debezium.time.Date"},
        {"field": "at", "type": "int64", "name": "io.debezium.time.MicroTimestamp"},
        {"field": "cost", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}},
    ]
    schema = {"type": "struct", "fields": [{"field": side, "fields": columns} for side in ("before", "after")]}

    def record(op: str, key: int, lsn: int, cost: str = "MDk=") -> str:
        row = {"id": key, "day": 20454, "at": 1767225600000001, "cost": cost}
        rows = {"before": {"id": key}, "after": None} if op == "d" else {"before": None, "after": row}
        return json.dumps({"schema": schema, "payload": {**rows, "op": op, "source": {"lsn": lsn}}})

    def load(*records: str, check: bool = True) -> str:
        flags = ["--format", "debezium", "--primary-key", "id", "--version-column", "source.lsn"]
        return cluster.run("load", table, "-", *flags, input="\n".join(records), check=check)

    load(record("r", 1, 1), record("c", 2, 2), record("u", 1, 5, "z8c="), record("c", 3, 6))
    load(record("d", 2, 7), "null", '{"schema": null, "payload": null}')
    load(record("c", 2, 2), record("r", 1, 1))
    bare = {"op": "c", "after": {"id": 4, "day": "2026-01-02", "cost": 1.5}, "source": {"lsn": 8}}
    load(json.dumps(bare))
    assert "20454" in load(json.dumps(bare | {"after": {"id": 5, "day": 20454}}), check=False)
    assert "1767225600000" in load(json.dumps(bare | {"after": {"id": 5, "at": 1767225600000}}), check=False)
    assert "TRUNCATE" in load(record("c", 6, 9), '{"op": "t"}', check=False)
    assert "Debezium" in load('{"id": 7}', check=False)
    rows = cluster.sql(
        f"SELECT id, day::TEXT, cost::DOUBLE, at = '2026-01-01 00:00:00.000001' FROM {table} ORDER BY id"
    )
    assert rows == [[1, "2026-01-01", -123.45, True], [3, "2026-01-01", 123.45, True], [4, "2026-01-02", 1.5, None]]


def test_a_debezium_update_moves_its_row_to_its_new_key(cluster: Cluster, table: str) -> None:
    def load(*changes: tuple[str | None, str]) -> list[list[str]]:
        records = [{"op": "u", "before": {"Code": old, "n": 1}, "after": {"Code": new, "n": 2}} for old, new in changes]
        flags = ["--format", "debezium", "--primary-key", "sku", "--rename", "Code=sku"]
        cluster.run("load", table, "-", *flags, input="\n".join(map(json.dumps, records)))
        return cluster.sql(f"SELECT sku FROM {table} ORDER BY sku")

    assert load((None, "a"), ("b", "b"), ("a", "c")) == [["b"], ["c"]]
    assert load(("b", "a"), ("c", "b"), ("b", "b")) == [["a"], ["b"]]


def test_a_new_table_has_the_types_that_debezium_declares(cluster: Cluster, table: str) -> None:
    columns = [
        {"field": "id", "type": "string"},
        {"field": "pieces", "type": "int32"},
        {"field": "weight", "type": "double"},
        {"field": "cost", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}},
    ]
    for row in [("7", None, 1, "MDk="), ("007", 3, 1.5, None)]:
        change = {"op": "c", "after": dict(zip(["id", "pieces", "weight", "cost"], row, strict=True))}
        record = {"schema": {"fields": [{"field": "after", "fields": columns}]}, "payload": change}
        cluster.run("load", table, "-", "--format", "debezium", "--primary-key", "id", input=json.dumps(record))
    types = [kind for _, kind, _ in cluster.sql(f"DESCRIBE {table}")]
    assert types == ["VARCHAR", "BIGINT", "DOUBLE", "DECIMAL(38,2)"]
    assert cluster.sql(f"SELECT id, cost::TEXT FROM {table} ORDER BY id") == [["007", None], ["7", "123.45"]]


def test_sync_follows_a_delta_table_row_by_row(cluster: Cluster, table: str, tmp_path: Path) -> None:
    def append(ids: range) -> None:
        rows = pa.table({"id": ids, "part": [at % 4 for at in ids], "cost": ids})
        deltalake.write_deltalake(tmp_path, rows, mode="append", partition_by=["part"])

    def sync(check: bool = True) -> str:
        said = cluster.run("sync", table, tmp_path, "--primary-key", "id", "--follow-deletions", check=check)
        wanted = deltalake.DeltaTable(tmp_path).to_pyarrow_dataset().to_table().sort_by("id").to_pylist()
        held = ballpark.Client(cluster.urls, cluster.token).query(f"SELECT id, part, cost FROM {table} ORDER BY id")
        assert not check or list(map(list, held.exact().rows)) == [[it["id"], it["part"], it["cost"]] for it in wanted]
        return said

    append(range(900))
    sync()
    deltalake.DeltaTable(tmp_path).update({"cost": "-1", "part": "0"}, predicate="id in (1, 2, 4)")
    deltalake.DeltaTable(tmp_path).delete("id >= 890")
    append(range(1000, 1005))
    assert f"13 rows left {table}, and 8 entered" in sync()
    assert "in step" in sync()
    deltalake.DeltaTable(tmp_path).optimize.compact()
    assert f"0 rows left {table}, and 0 entered" in sync()
    deltalake.DeltaTable(tmp_path).delete("id = 5")
    deltalake.DeltaTable(tmp_path).vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False)
    assert "all its rows are being replaced" in sync()
    deltalake.DeltaTable(tmp_path).update({"id": "7"}, predicate="id = 6")
    assert "(id) = (7)" in sync(check=False)
