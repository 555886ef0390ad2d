"""What the fixes of names with capitals, of totals of floats and of columns added beside a load left."""

import json

import pyarrow as pa
import pytest
from harness import Refused, assert_same
from test_remnants import StillOpen


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=reason)


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 3 --layout fixed")
    cluster.load("capitals", 'SELECT i AS "Id", i % 3 AS "Kind", i * 10 AS "Amount" FROM range(4) r(i)')
    cluster.load("lower", "SELECT i AS id, i % 3 AS kind, i * 10 AS amount FROM range(4) r(i)")
    for table in ("capitals", "lower"):
        cluster.both(f"CREATE VIEW view_of_{table} AS SELECT * FROM {table}")
    return cluster


def require_right_or_refused(cluster, sql):
    """The control is the same query over columns with no capitals."""
    cluster.check(sql.format("lower"))
    try:
        rows = cluster.sql(sql.format("capitals"))
    except Refused:
        return
    try:
        assert_same(rows, cluster.duckdb.execute(sql.format("capitals")).fetchall())
    except AssertionError as difference:
        raise StillOpen(difference) from None


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT t.amount * 2 AS amount FROM {} t WHERE amount > 15",
        "SELECT t.amount * 2 AS amount, amount + 1 FROM {} t",
        "SELECT t.kind % 2 AS kind, COUNT(*) FROM {} t GROUP BY kind",
        'SELECT id, -amount AS "amount" FROM {} ORDER BY amount LIMIT 1',
    ],
    ids=["where", "select", "group", "order"],
)
def test_KJ01_a_column_with_capitals_beside_an_alias(cluster, sql):
    require_right_or_refused(cluster, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT Kind, SUM(id) FROM {} WHERE ID > 0 GROUP BY Kind HAVING MAX(Id) > 1 ORDER BY Kind",
        "SELECT abs(Kind - 1) AS Kind FROM {} ORDER BY Kind",
        "SELECT -Id AS Id FROM {} ORDER BY Id LIMIT 2",
        "SELECT c.Id, l.id AS other FROM {} c JOIN lower l ON c.id = l.id + 1",
        "WITH w AS (SELECT Id, Kind FROM {}) SELECT Kind, COUNT(Id) FROM w GROUP BY Kind",
        "SELECT 1 FROM {} WHERE 1 IN (SELECT id FROM lower) AND Id > 2",
        "SELECT Id FROM view_of_{} WHERE Id > 0",
    ],
)
def test_a_name_without_its_capitals_means_that_column_or_is_refused(cluster, sql):
    require_right_or_refused(cluster, sql)


def test_KJ02_a_union_by_name_of_a_column_with_capitals(cluster):
    require_right_or_refused(
        cluster, "SELECT SUM(amount) FROM (SELECT amount FROM {} UNION ALL BY NAME SELECT amount FROM lower) u"
    )


def test_KJ03_a_total_of_floats_equals_itself_in_a_having(cluster):
    cluster.load("events", "SELECT i AS id, sin(i) * exp(i % 20) AS f FROM range(300000) r(i)")
    sql = """WITH t AS (SELECT SUM(f) AS total FROM events)
        SELECT COUNT(*) FROM events, t HAVING MAX(total) = (SELECT MAX(total) FROM t)"""
    assert all(cluster.sql(sql, without=["estimates"]) == [[300000]] for _ in range(5))
    for _ in range(100):
        if (found := cluster.sql(sql)) != [[300000]]:
            raise StillOpen(found)


@still_open("KJ04: a long load that adds a column fails if another column is added meanwhile")
def test_KJ04_a_load_that_adds_a_column_goes_on_beside_another(cluster):
    def load(table, meanwhile):
        cluster.sql(f"CREATE TABLE {table} (id BIGINT)")
        rows, body, key = pa.table({"id": [1], "own": [2]}), pa.BufferOutputStream(), "0123456789ab"
        with pa.ipc.new_stream(body, rows.schema) as writer:
            writer.write_table(rows)
        path = f"/v1/tables/{table}"
        cluster.http("POST", f"{path}/load?staging={key}&adds_columns=true", body.getvalue().to_pybytes())
        cluster.sql(meanwhile)
        staged = json.load(cluster.http("GET", f"{path}%20(loading%20{key})/sources?load_id=job"))
        request = {"staging": key, "digest": staged["provenance"]["digest"], "load_id": "job", "new_files_only": False}
        cluster.http("POST", f"{path}/publish", request | {"adds_columns": True})
        assert cluster.sql(f"SELECT id, own FROM {table}") == [[1, 2]]

    load("alone", "SELECT 1")
    try:
        load("beside", "ALTER TABLE beside ADD COLUMN other BIGINT")
    except Refused as refusal:
        raise StillOpen(refusal) from None


def require_rows_or_refusal(cluster, statement, table, rows):
    try:
        cluster.sql(statement)
    except Refused:
        return
    if (found := cluster.sql(f"SELECT * FROM {table} ORDER BY 1")) != rows:
        raise StillOpen(found)


def test_KJ05_a_delete_using_takes_the_rows_that_its_join_has(cluster):
    cluster.sql("CREATE TABLE marks AS SELECT id, CASE WHEN id = 1 THEN 'old' ELSE 'new' END AS status FROM lower")
    delete = "DELETE FROM orders USING marks WHERE marks.id = orders.id AND {} = 'old'"
    for name in ["marks.status", "status"]:
        cluster.sql("""CREATE OR REPLACE TABLE orders AS SELECT id, 'old' AS "Status" FROM lower""")
        assert cluster.sql(f"SELECT orders.id FROM orders JOIN marks USING (id) WHERE {name} = 'old'") == [[1]]
        require_rows_or_refusal(cluster, delete.format(name), "orders", [[0, "old"], [2, "old"], [3, "old"]])


def test_KJ06_a_view_needs_no_table_that_it_does_not_read(up):
    cluster = up("--workers 1")
    cluster.sql('CREATE TABLE unrelated AS SELECT 1 AS "Other"')
    cluster.sql("CREATE TABLE t AS SELECT 7 AS id")
    cluster.sql('CREATE VIEW named AS SELECT id AS "Number" FROM t')
    with pytest.raises(Refused, match="Number"):
        cluster.sql("CREATE VIEW report AS SELECT number FROM named")
    cluster.sql('CREATE VIEW report AS SELECT "Number" FROM named')
    cluster.sql("DROP TABLE unrelated")
    assert cluster.sql("SELECT * FROM report") == [[7]]
