"""A pricing analyst's SQL through the real clients, beside DuckDB."""

from collections.abc import Iterator

import ballpark
import duckdb
import psycopg
import pytest
from conftest import Cluster, address
from pricing import ESTIMATED, IN_FORCE, QUESTIONS, for_duckdb, tables

SCORECARD = "SELECT mode, AVG(revenue) AS mean, MAX(event_time) AS last FROM events GROUP BY 1 ORDER BY 1"


@pytest.fixture(scope="module")
def truth() -> duckdb.DuckDBPyConnection:
    return duckdb.connect()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, truth: duckdb.DuckDBPyConnection) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("pricing")
    cluster = Cluster(folder / "cluster")
    cluster.manage("up", "--workers", "2", "--layout", "fixed")
    try:
        for name, (rows, shard_key) in tables(1_000_000).items():
            truth.execute(f"CREATE TABLE {name} AS {rows}; COPY {name} TO '{folder / name}.parquet'")
            cluster.run("load", name, f"{folder / name}.parquet", "--shard-key", shard_key)
        yield cluster
    finally:
        cluster.manage("down")


def nearly(rows: list[tuple]) -> list[tuple]:
    return [tuple(pytest.approx(cell, rel=1e-9) if isinstance(cell, float) else cell for cell in row) for row in rows]


@pytest.mark.parametrize("name", QUESTIONS)
def test_python_and_psycopg_get_duckdbs_answer(cluster: Cluster, truth: duckdb.DuckDBPyConnection, name: str) -> None:
    wanted = nearly(truth.execute(for_duckdb(QUESTIONS[name])).fetchall())
    *earlier, last = ballpark.Client(cluster.urls, cluster.token).query(QUESTIONS[name], max_step=0.5)
    assert last.rows == wanted
    assert any(update.rows for update in earlier) == (name in ESTIMATED), last.notice
    with psycopg.connect(address(cluster)) as db:
        assert db.execute(QUESTIONS[name]).fetchall() == wanted


def test_a_view_keeps_its_asof_join_and_takes_parameters(cluster: Cluster, truth: duckdb.DuckDBPyConnection) -> None:
    view = f"CREATE VIEW rated AS SELECT e.*, r.rate FROM events e ASOF LEFT JOIN {IN_FORCE}"
    sql = "SELECT COUNT(*), SUM(rate) FROM rated WHERE miles > %s"
    with psycopg.connect(address(cluster), autocommit=True) as db:
        db.execute(view)
        assert db.execute(sql, [900]).fetchall() == truth.execute(view).execute(sql % 900).fetchall()


def test_a_notebook_marks_a_provisional_column(cluster: Cluster) -> None:
    query = ballpark.Client(cluster.urls, cluster.token).query(SCORECARD, max_step=0.1)
    early, exact = query.until(0.05, columns="mean"), query.exact()
    assert (early.state, early.provisional) == ("stopped", [False, False, True])
    assert "<th>last (so far)</th>" in early._repr_html_()
    assert all(so_far[2] <= final[2] for so_far, final in zip(early.rows, exact.rows, strict=True))
    assert not any(exact.provisional) and exact.notice is None


def test_the_terminal_marks_a_provisional_column(cluster: Cluster) -> None:
    early = cluster.run(
        "query", SCORECARD, "--until", "5%", "--columns", "mean", "--max-step", "0.1", "--format", "table"
    )
    assert "last (so far)" in early and "may yet change: last" in early
    assert "so far" not in cluster.run("query", SCORECARD, "--format", "table")


@pytest.mark.parametrize(
    ("sql", "words"),
    [
        ("SELECT mode, miles FROM events GROUP BY mode", "events.miles in the SELECT must be in GROUP BY"),
        ("SELECT SUM(SUM(miles)) FROM events", "cannot be nested"),
        ("SELECT substring(1, 2, 3, 4)", "3 arguments"),
        ("SELECT unnest([1, 2])", "lists"),
        ("SELECT miles[1] FROM events", "subscripts"),
        ("SELECT lag(miles) FROM events", "needs OVER"),
        ("SELECT INTERVAL '1' DAY / miles FROM events", "no operator INTERVAL / INTEGER"),
    ],
)
def test_an_error_speaks_of_the_sql(cluster: Cluster, sql: str, words: str) -> None:
    with pytest.raises(ballpark.Error, match=words) as error:
        ballpark.Client(cluster.urls, cluster.token).query(sql).exact()
    assert not any(word in str(error.value) for word in ["DataFusion", "summand", "wildcard", "plan node"])
