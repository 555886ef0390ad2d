from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from adbc_driver_flightsql import dbapi
from conftest import BY_REGION, KINDS, LOPSIDED, eventually, require_estimate


@contextmanager
def connect(cluster, token=None, **headers):
    options = {f"adbc.flight.sql.rpc.call_header.ballpark-{name}": value for name, value in headers.items()}
    options["adbc.flight.sql.authorization_header"] = f"Bearer {token or cluster.token}"
    with (
        dbapi.connect(f"grpc://127.0.0.1:{cluster.port}", options, autocommit=True) as db,
        db.cursor() as cursor,
    ):
        yield cursor


def test_exact_answers_and_every_type(cluster, reference, means):
    with connect(cluster) as cursor:
        assert cursor.execute(BY_REGION).fetchall() == means
        assert cursor.execute(KINDS).fetchall() == reference(KINDS)
        assert cursor.execute("SELECT id FROM kinds WHERE id < 0").fetch_arrow_table().column_names == ["id"]
        assert (
            cursor.execute("SELECT id, amount FROM sales WHERE id < 500000").fetch_arrow_table().num_rows
            == 500000
        )


def test_an_answer_that_was_written_to_disk(cluster, reference):
    sql = "SELECT id, NULLIF(region, 'west') || ' of shop number ' || shop FROM sales WHERE id < 600000 ORDER BY id"
    with connect(cluster) as cursor:
        assert cursor.execute(sql).fetchall() == reference(sql)


def test_parameters(cluster, reference):
    names = [name for name, *_ in reference("DESCRIBE kinds")]
    sql = "SELECT id FROM kinds WHERE " + " AND ".join(f"{name} = ${at}" for at, name in enumerate(names, 1))
    with connect(cluster) as cursor:
        for row in reference(KINDS)[:2]:
            assert cursor.execute(sql, row).fetchall() == [(row[0],)]


def test_a_header_asks_for_an_estimate(cluster, reference):
    with connect(cluster, until="1%") as cursor:
        require_estimate(cursor.execute(BY_REGION).fetchall(), reference)


def test_a_header_asks_for_a_width(cluster):
    with connect(cluster, until="+-5") as cursor:
        assert all(0 < high - low <= 10 for _, _, low, high in cursor.execute(BY_REGION).fetchall())


def test_a_header_says_how_many_groups_must_be_close(cluster):
    for largest, is_estimate in [("1", True), ("all", False)]:
        with connect(cluster, until="1%", largest=largest) as cursor:
            _, _, low, high = cursor.execute(LOPSIDED).fetchall()[0]
            assert (low < high) == is_estimate


def test_tables_can_be_made_and_browsed(cluster):
    with connect(cluster) as cursor:
        cursor.executescript("CREATE TABLE flown (n INTEGER, word VARCHAR)")
        (catalog,) = cursor.connection.adbc_get_objects(table_name_filter="flown").read_all().to_pylist()
        (table,) = catalog["catalog_db_schemas"][0]["db_schema_tables"]
        assert [column["column_name"] for column in table["table_columns"]] == ["n", "word"]
        assert cursor.connection.adbc_get_info()["vendor_name"] == "Ballpark"


def test_refusals(cluster):
    with pytest.raises(dbapi.Error, match="UNAUTHENTICATED"), connect(cluster, "wrong") as cursor:
        cursor.execute("SELECT 1")
    with connect(cluster, cluster.tokens["reader"]) as cursor:
        with pytest.raises(dbapi.Error, match="did you mean sales"):
            cursor.execute("SELECT * FROM sale")
        with pytest.raises(dbapi.Error, match="may not drop"):
            cursor.executescript("DROP TABLE kinds")


def test_cancel(cluster):
    with ThreadPoolExecutor() as pool, connect(cluster) as cursor, cluster.expecting_a_cancel():
        running = pool.submit(lambda: cursor.execute(BY_REGION).fetchall())
        eventually(cluster.queries)
        cursor.adbc_cancel()
        assert running.exception()
