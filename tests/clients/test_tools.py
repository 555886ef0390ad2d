"""What analysts' tools do over the PostgreSQL wire: SQLAlchemy, Ibis, ADBC, and the SQL that BI tools write."""

import csv
import math
import subprocess

import adbc_driver_postgresql.dbapi
import ballpark.ibis
import ibis
import psycopg
import pytest
import sqlalchemy
from conftest import BY_REGION, HOSTILE, KINDS, address, require_estimate

AT_ONE_PERCENT = "-c ballpark.until=1%"


def test_sqlalchemy_reflects_tables(cluster, reference, means):
    engine = sqlalchemy.create_engine(address(cluster).replace("postgres", "postgresql+psycopg"))
    tables = sqlalchemy.MetaData()
    tables.reflect(engine)
    kinds, sales = tables.tables["kinds"], tables.tables["sales"]
    assert [str(column.type) for column in kinds.columns] == [
        *["INTEGER", "BOOLEAN", "SMALLINT", "BIGINT", "DOUBLE PRECISION"],
        *["NUMERIC(12, 2)", "DATE", "TIMESTAMP", "TEXT"],
    ]
    with engine.connect() as db:
        assert db.execute(kinds.select().order_by(kinds.c.id)).all() == reference(KINDS)
        mean = sqlalchemy.select(sales.c.region, sqlalchemy.func.avg(sales.c.amount))
        assert db.execute(mean.group_by(sales.c.region).order_by(sales.c.region)).all() == means
    inspector = sqlalchemy.inspect(engine)
    assert inspector.has_table("sales") and not inspector.has_table("sails")
    assert inspector.get_schema_names() == ["public"]
    engine.dispose()


def test_ibis(cluster, reference, means):
    db = ibis.connect(address(cluster))
    assert "sales" in db.list_tables()
    sales = db.table("sales")
    assert str(sales.schema()["amount"]) == "decimal(12, 2)"
    mean = sales.group_by("region").agg(mean=sales.amount.cast("float64").mean()).order_by("region")
    assert list(mean.to_pandas().itertuples(index=False, name=None)) == means
    assert [
        tuple(row.values()) for row in db.table("kinds").order_by("id").to_pyarrow().to_pylist()
    ] == reference(KINDS)
    by_shop = sales.group_by("shop").agg(n=sales.count())
    assert [len(batch) for batch in by_shop.to_pyarrow_batches(chunk_size=15_000)] == [15_000, 5_000]

    db.raw_sql("SET ballpark.until = '1%'; SET ballpark.bounds = off")
    assert list(mean.to_pandas()["mean"]) == pytest.approx(
        [mean for _, mean in reference(BY_REGION)], rel=0.05
    )
    db.disconnect()


def test_ibis_rounds_once_through_our_own_backend(cluster, table):
    cluster.sql(f"CREATE TABLE {table} AS SELECT 0.1246::DOUBLE AS x, 0.1246 AS fine, 1251 AS n")
    db = ballpark.ibis.connect(address(cluster))
    t = db.table(table)
    for value, wanted in [
        (t.x.mean().round(2), 0.12),
        (t.fine.round(2).max(), 0.12),
        ((t.x / 7).round(5).max(), 0.0178),
        ((t.x + 0.375).round().max(), 0),
        (t.n.round(-2).max(), 1300),
        (((t.x + 1) % (t.x - 0.1)).max(), 1.1246 % 0.0246),
        (t.x.log2().max(), math.log2(0.1246)),
        (t.x.log(3).max(), math.log(0.1246, 3)),
        (t.x.log().max(), math.log(0.1246)),
    ]:
        assert float(value.execute()) == pytest.approx(wanted, rel=1e-9)
    db.disconnect()


def test_adbc(cluster, reference):
    with adbc_driver_postgresql.dbapi.connect(address(cluster)) as db, db.cursor() as cursor:
        # The driver gives a decimal as text.
        wanted = [(*row[:5], row[5] and str(row[5]), *row[6:]) for row in reference(KINDS)]
        assert cursor.execute(KINDS).fetchall() == wanted
        assert cursor.execute(f"{KINDS} LIMIT 0").fetchall() == []
        assert cursor.execute("SELECT label FROM kinds WHERE id = $1", (1,)).fetchall() == [(HOSTILE,)]
        assert cursor.execute("SELECT id FROM sales").fetch_arrow_table().num_rows == 2_000_000
        assert db.adbc_get_table_schema("sales").names == ["id", "shop", "region", "amount"]
        (catalog,) = db.adbc_get_objects(table_name_filter="sales").read_all().to_pylist()
        (table,) = catalog["catalog_db_schemas"][0]["db_schema_tables"]
        assert [column["column_name"] for column in table["table_columns"]] == [
            "id",
            "shop",
            "region",
            "amount",
        ]
        cursor.execute("SET ballpark.until = '1%'")
        require_estimate(cursor.execute(BY_REGION).fetchall(), reference)


def test_psql_copies_an_answer_to_a_file(cluster, tmp_path):
    copy = (
        rf"\copy (SELECT id, label, 'a,\"b' AS c FROM kinds ORDER BY id) TO '{tmp_path}/out.csv' CSV HEADER"
    )
    subprocess.run(["psql", "-X", address(cluster), "-c", copy.replace('\\"', '"')], check=True)
    text = (tmp_path / "out.csv").read_text()
    assert text.endswith('2,"","a,""b"\n3,,"a,""b"\n')
    assert list(csv.reader(text.splitlines()))[:2] == [["id", "label", "c"], ["1", HOSTILE, 'a,"b']]


def test_until_comes_with_the_connection(cluster, reference, means, monkeypatch):
    monkeypatch.setenv("PGOPTIONS", f"-c search_path=public {AT_ONE_PERCENT}")
    with psycopg.connect(address(cluster)) as db:
        require_estimate(db.execute(BY_REGION).fetchall(), reference)
        db.execute("SET ballpark.until = exact")
        assert db.execute(BY_REGION).fetchall() == means
        db.execute("RESET ALL")
        assert db.execute("SHOW ballpark.until").fetchall() == [("0.01",)]
    for options, complaint in [
        ("-c ballpark.until=soon", "not a share"),
        ("--ballpark.untill=1%", "no setting"),
    ]:
        with pytest.raises(psycopg.OperationalError, match=complaint):
            psycopg.connect(address(cluster), options=options)


def test_bounds_come_after_the_columns_that_a_tool_asked_for(cluster):
    with psycopg.connect(address(cluster), options=AT_ONE_PERCENT) as db:
        cursor = db.execute("SELECT AVG(amount) AS a, AVG(amount + 1000) AS b FROM sales")
        assert [column.name for column in cursor.description] == [
            "a",
            "b",
            "a_low",
            "a_high",
            "b_low",
            "b_high",
        ]
        a, b, a_low, a_high, b_low, b_high = cursor.fetchone()
        assert a_low <= a <= a_high < 1000 < b_low <= b <= b_high


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT region, mean, mean_low, t.mean_high FROM ({BY_REGION}) AS t",
        f'SELECT region, MAX(mean), MAX("mean_low"), MAX(mean_high) FROM ({BY_REGION}\n) t GROUP BY 1 ORDER BY 1 LIMIT 9',
        f"WITH t AS ({BY_REGION}) SELECT * FROM t WHERE mean_low > 50",
        f"SELECT * FROM (SELECT region, mean, mean_low, mean_high FROM ({BY_REGION}) a) b ORDER BY region",
    ],
)
@pytest.mark.parametrize("binary", [False, True])
def test_bounds_can_be_selected_from_a_subquery(cluster, reference, means, sql, binary):
    with psycopg.connect(address(cluster), options=AT_ONE_PERCENT) as db:
        notices = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        require_estimate(db.execute(sql, binary=binary).fetchall(), reference)
        assert "is an estimate" in notices.pop()
        db.execute("SET ballpark.until = exact")
        assert db.execute(sql, binary=binary).fetchall() == [
            (region, mean, mean, mean) for region, mean in means
        ]


def test_a_wrapper_changes_the_meaning_of_nothing(cluster):
    with psycopg.connect(address(cluster), options=AT_ONE_PERCENT, autocommit=True) as db:
        own = "SELECT n_low FROM (SELECT COUNT(*) AS n, 7 AS n_low FROM kinds) t"
        assert db.execute(own).fetchall() == [(7,)]
        assert db.execute("SELECT n_low / 2 FROM (SELECT COUNT(*) AS n FROM kinds) t").fetchall() == [(1.5,)]
        for sql, complaint in [
            (f"SELECT region_low FROM ({BY_REGION}) t", "region_low"),
            (f"SELECT mean_low FROM ({BY_REGION}) t, kinds", "can read nothing else"),
            (f"WITH t AS ({BY_REGION}) SELECT a.mean_low FROM t a, t b", "can read nothing else"),
            ("WITH kinds AS (SELECT 1) SELECT n_low FROM (SELECT COUNT(*) AS n FROM kinds) t", "n_low"),
        ]:
            with pytest.raises(psycopg.Error, match=complaint):
                db.execute(sql)
