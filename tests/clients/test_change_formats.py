"""What Debezium's records and a Delta table's feed of changes mean, as their makers write them."""

import base64
import json

import ballpark
import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

UNAVAILABLE = "__debezium_unavailable_value"


def field(name, kind, logical=None, **more):
    return {"field": name, "type": kind, "optional": True, **({"name": logical} if logical else {}), **more}


def in_base64(content):
    return base64.b64encode(content).decode()


def digits(number):
    return in_base64(number.to_bytes(number.bit_length() // 8 + 1, "big", signed=True))


ID = field("id", "int32", optional=False)
FEE = field("fee", "bytes", "org.apache.kafka.connect.data.Decimal", parameters={"scale": "2"})
DAY = field("day", "int32", "io.debezium.time.Date")


@pytest.fixture
def feed(cluster, table):
    """Loads changes, each an operation, the row before it and the row after it. Returns the table's rows, or the refusal."""

    def feed(fields, changes, *flags, key="id", check=True, **source):
        schema = {"fields": [{"type": "struct", "field": side, "fields": fields} for side in ("before", "after")]}
        records = []
        for op, *rows in changes:
            before, after = (row and dict(zip([it["field"] for it in fields], row, strict=True)) for row in rows)
            change = {"before": before, "after": after, "op": op, "source": {"connector": "postgresql", **source}}
            records.append(json.dumps({"schema": schema, "payload": change}))
        flags = ["--format", "debezium", "--primary-key", key, *flags]
        said = cluster.run("load", table, "-", *flags, input="\n".join(records), check=check)
        return cluster.sql(f"SELECT * FROM {table} ORDER BY id") if check else said

    return feed


@pytest.mark.parametrize(
    ("long", "value", "placeholder"),
    [
        (field("v", "string"), f"about {UNAVAILABLE}", UNAVAILABLE),
        (field("v", "bytes"), in_base64(b"a note"), in_base64(UNAVAILABLE.encode())),
        (field("v", "string"), "0aff", UNAVAILABLE.encode().hex()),
        (field("v", "array", items={"type": "string"}), ["Oslo", "Lyon"], [UNAVAILABLE]),
        (field("v", "array", items={"type": "int32"}), list(range(40)), list(UNAVAILABLE.encode())),
        (field("v", "array", items={"type": "string"}), [], ["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]),
        (field("v", "map"), {"a": "b"}, {UNAVAILABLE: UNAVAILABLE}),
        (field("v", "string", "io.debezium.data.Json"), "{}", f'{{"{UNAVAILABLE}":"{UNAVAILABLE}"}}'),
    ],
    ids=["text", "bytea", "hex", "texts", "integers", "uuids", "hstore", "hstore-as-json"],
)
def test_no_placeholder_replaces_a_long_value(feed, long, value, placeholder):
    before = feed([ID, long], [("c", None, (1, value))])
    assert "REPLICA IDENTITY FULL" in feed([ID, long], [("u", None, (1, placeholder))], check=False)
    assert feed([ID, long], [("d", (2, placeholder), None)]) == before


@pytest.mark.parametrize("flags", [["--skip", "terms"], ["--columns", "id,views"]])
def test_a_column_that_is_left_out_need_not_be_available(feed, flags):
    fields = [ID, field("views", "int32"), field("terms", "string")]
    for views in (5, 6):
        changes = [("c", None, (1, 0, "long")), ("u", None, (1, views, UNAVAILABLE))]
        assert feed(fields, changes, *flags, "--version-column", "source.lsn", lsn=views) == [[1, views, views]]


def test_a_feed_is_filtered_only_by_what_no_change_alters(feed):
    fields = [ID, field("state", "string")]
    rows = [("c", None, (at, "open")) for at in range(1, 4)]
    assert "--where names state" in feed(fields, rows, "--where", "state = 'open'", check=False)
    assert feed(fields, [*rows, ("d", (1, None), None)], "--where", "id < 3") == [[2, "open"]]
    assert feed(fields, [("u", (2, "open"), (7, "open"))], "--where", "id < 3") == []


def test_a_deletion_whose_key_may_be_a_placeholder_is_refused(feed):
    fields = [ID, field("depot", "int32", optional=False), field("note", "string")]

    def delete(row, *flags, **more):
        return feed(fields, [("d", row, None)], *flags, key="depot,id", **more)

    rows = [[1, 7, None], [2, 0, "late"], [3, 0, None], [4, 0, None]]
    feed(fields, [("c", None, row) for row in rows], key="depot,id")
    assert "depot is 0, which may be a placeholder" in delete((1, 0, None), check=False)
    assert delete(rows[0]) == rows[1:]
    assert delete(rows[1]) == rows[2:]
    assert delete(rows[2], "--whole-deletions") == rows[3:]
    assert delete(rows[3], connector="mysql") == []


def test_the_key_zero_can_be_deleted(feed):
    fields = [ID, field("token", "string", "io.debezium.data.Uuid", optional=False)]
    token = "0b3c1f1e-5b7a-4c55-9d53-0d1f6f1c2a11"
    assert feed(fields, [("c", None, (0, token)), ("c", None, (1, token)), ("d", (0, ""), None)]) == [[1, token]]


@pytest.mark.parametrize(
    ("changes", "wanted"),
    [
        ([("u", (1, "A"), (1, "B")), ("u", (2, "B"), (2, "A"))], [[1, "B"], [2, "A"]]),
        ([("u", (1, "A"), (1, "B")), ("d", (2, "B"), None)], [[1, "B"]]),
        ([("c", None, (3, "B")), ("u", (2, "B"), (2, "C"))], [[1, "A"], [2, "C"], [3, "B"]]),
        ([("u", (1, "A"), (1, "C")), ("u", (1, "C"), (1, "D")), ("d", (1, "D"), None)], [[2, "B"]]),
    ],
    ids=["exchange", "takeover", "newcomer", "chain"],
)
def test_a_row_may_take_a_key_before_another_has_left_it(feed, changes, wanted):
    fields = [ID, field("bay", "string")]
    feed(fields, [("c", None, (1, "A")), ("c", None, (2, "B"))], key="bay", txId=1)
    assert feed(fields, changes, key="bay", txId=2) == wanted


@pytest.mark.parametrize("optional", [True, False])
@pytest.mark.parametrize(
    ("taking", "leaving", "wanted"),
    [
        (("u", (1, "A"), (1, "B")), ("u", (2, "B"), (2, "A")), [[1, "B"], [2, "A"]]),
        (("u", (1, "A"), (1, "B")), ("d", (2, "B"), None), [[1, "B"]]),
        (("c", None, (3, "B")), ("u", (2, "B"), (2, "C")), [[1, "A"], [2, "C"], [3, "B"]]),
    ],
    ids=["exchange", "takeover", "newcomer"],
)
def test_a_row_that_took_a_key_in_an_earlier_load_is_not_deleted(
    feed, cluster, table, taking, leaving, wanted, optional
):
    fields = [ID, field("bay", "string", optional=optional)]
    feed(fields, [("c", None, (1, "A")), ("c", None, (2, "B"))], key="bay", txId=1)
    assert "deferred constraint" in feed(fields, [taking], key="bay", txId=2, check=False)
    assert cluster.sql(f"SELECT id, bay FROM {table} ORDER BY id") == [[1, "A"], [2, "B"]]
    # An earlier release let that record in.
    cluster.sql(f"DELETE FROM {table} WHERE id = 2")
    before = feed(fields, [taking], key="bay", txId=2)
    said = feed(fields, [leaving], key="bay", txId=2, check=False)
    assert "(bay) = (B)" in said and "another id" in said and "deferred constraint" in said
    assert feed(fields, [("d", (9, "Z"), None)], key="bay", txId=3) == before
    for _ in range(2):
        assert feed(fields, [taking, leaving], key="bay", txId=2) == wanted


def test_placeholders_and_defaults_in_an_old_row_do_not_make_it_another(feed, cluster, table):
    fields = [ID, field("n", "int32", optional=False), field("state", "string", optional=False, default="new")]
    feed(fields, [("c", None, (at, 5, "done")) for at in range(1, 4)], txId=1)
    cluster.sql(f"ALTER TABLE {table} ADD COLUMN seen BIGINT DEFAULT 1")
    cluster.sql(f"UPDATE {table} SET seen = 2")
    changes = [("d", (1, 0, "new"), None), ("u", (2, 0, "new"), (7, 5, "done")), ("d", (3, 5, "done"), None)]
    assert feed(fields, changes, txId=2) == [[7, 5, "done", 1]]


@pytest.mark.parametrize("kind", ["JSON", "VARCHAR", None])
def test_a_document_is_stored_as_json(feed, cluster, table, kind):
    if kind:
        cluster.sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, terms {kind})")
    feed([ID, field("terms", "string", "io.debezium.data.Json")], [("c", None, (1, '{"fuel": 12}'))])
    assert cluster.sql(f"SELECT terms->>'fuel' FROM {table}") == [["12"]]


def scaled(number, scale):
    return {"scale": scale, "value": digits(number)}


@pytest.mark.parametrize(
    ("declared", "kind", "values", "condition"),
    [
        (field("v", "int64", "io.debezium.time.MicroTime"), "TIME", [45_000_000_000, 86_400_000_000], "v <= '12:30'"),
        (field("v", "int64", "io.debezium.time.NanoTimestamp"), "TIMESTAMP", [0, 1000], "v = '1970-01-01'"),
        (
            field("v", "int64", "io.debezium.time.MicroTimestamp"),
            "TIMESTAMP",
            [-9_223_372_036_832_400_000, 0, 9_223_372_036_825_200_000],
            "v = 'infinity'",
        ),
        (
            field("v", "string", "io.debezium.time.ZonedTimestamp"),
            "TIMESTAMP",
            ["2026-01-01T00:00:00.000000Z", "-infinity"],
            "v < '1000-01-01'",
        ),
        (
            field("v", "struct", "io.debezium.data.VariableScaleDecimal"),
            "DECIMAL(38,9)",
            [scaled(9, 0), scaled(125, 1), scaled(100, 0)],
            "v > 12 AND v < 50",
        ),
        (field("v", "string", "io.debezium.data.Xml"), "VARCHAR", ["7", "007"], "v = '7'"),
        (field("v", "int32", "io.debezium.time.Year"), "BIGINT", [2026], "v > 999"),
        (field("v", "map"), "JSON", [{}, {"a": "b"}], "v->>'a' = 'b'"),
        (field("v", "array", items=FEE), "JSON", [[digits(1250), None]], "(v->>0)::DOUBLE = 12.5"),
        (field("v", "array", items=DAY), "JSON", [[20454]], "v->>0 = '2026-01-01'"),
        (field("v", "struct", fields=[DAY]), "JSON", [{"day": 20454}], "v->>'day' = '2026-01-01'"),
    ],
    ids=["time", "nanos", "infinite", "zoned", "numeric", "xml", "year", "map", "fees", "days", "struct"],
)
def test_a_new_column_has_its_declared_type_whatever_comes_first(
    feed, cluster, table, declared, kind, values, condition
):
    for at, value in enumerate([None, *values]):
        feed([ID, declared], [("c", None, (at, value))])
    assert [row[1] for row in cluster.sql(f"DESCRIBE {table}")] == ["BIGINT", kind]
    assert cluster.sql(f"SELECT COUNT(v), COUNT(*) FILTER (WHERE {condition}) FROM {table}") == [[len(values), 1]]


BY_COMMIT = ["--primary-key", "id", "--operation-column", "_change_type", "--version-column", "_commit_version"]


@pytest.mark.parametrize("order", ["as listed", "reversed", "one by one"])
def test_a_copy_follows_deltas_feed_of_changes_in_any_order(cluster, table, tmp_path, order):
    source, file = tmp_path / "source", tmp_path / "changes.parquet"
    first = pa.table({"id": [1, 2, 3], "fee": [10, 20, 30]})
    deltalake.write_deltalake(source, first, configuration={"delta.enableChangeDataFeed": "true"})
    deltalake.write_deltalake(source, pa.table({"id": [1, 2, 4, 5], "fee": [11, 21, 41, 51]}), mode="overwrite")
    deltalake.DeltaTable(source).update({"id": "9"}, predicate="id = 2")
    deltalake.DeltaTable(source).update({"fee": "42"}, predicate="id = 4")
    deltalake.DeltaTable(source).delete("id = 5")
    changes = pa.table(deltalake.DeltaTable(source).load_cdf(starting_version=0).read_all()).to_pylist()
    stores_first = sorted(changes, key=lambda it: it["_change_type"] in ("delete", "update_preimage"))
    for rows in {"as listed": [changes], "reversed": [changes[::-1]], "one by one": zip(stores_first)}[order]:
        pq.write_table(pa.Table.from_pylist(list(rows)), file)
        cluster.run("load", table, file, *BY_COMMIT, "--columns", "id,fee,_commit_version")
    assert cluster.sql(f"SELECT id, fee FROM {table} ORDER BY id") == [[1, 11], [4, 42], [9, 21]]


def test_deltas_changes_are_refused_without_their_commits(cluster, table):
    rows = {"id": [1, 1], "_change_type": ["insert", "delete"]}
    with pytest.raises(ballpark.Error, match="_commit_version"):
        ballpark.Client(cluster.urls, cluster.token).load(
            table, rows, primary_key="id", operation_column="_change_type"
        )


def test_sync_follows_a_delta_table_that_has_a_column_named_op(cluster, table, tmp_path):
    sync = ["sync", table, tmp_path, "--primary-key", "id", "--follow-deletions"]
    deltalake.write_deltalake(tmp_path, pa.table({"id": [1, 2], "fee": [10, 20], "__op": ["c", "d"]}))
    cluster.run(*sync)
    deltalake.DeltaTable(tmp_path).update({"fee": "fee + 1"})
    assert "Followed" in cluster.run(*sync)
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == [[1, 11, "c"], [2, 21, "d"]]
