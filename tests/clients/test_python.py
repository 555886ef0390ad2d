import io
import subprocess
import sys
from contextlib import ExitStack
from itertools import islice

import ballpark
import nbclient
import nbformat
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from ballpark._client import _read_rows
from conftest import BY_REGION, HOSTILE, KINDS, LOPSIDED, ROOT, eventually, require_estimate


@pytest.fixture
def client(cluster):
    return ballpark.Client(cluster.urls, cluster.token)


def test_updates_converge_to_the_exact_answer(client, means):
    *estimates, last = client.query(BY_REGION, max_step=0.1)
    assert isinstance(estimates[-1].rows[0][1], ballpark.Estimate)
    assert (last.state, last.inputs, last.rows) == ("exact", {"sales": 1}, means)


def test_until_gives_bounds_as_columns(client, reference):
    answer = client.query(BY_REGION, max_step=0.1).until(0.01)
    assert (
        list(answer.to_pandas()) == answer.to_polars().columns == ["region", "mean", "mean_low", "mean_high"]
    )
    require_estimate(answer.to_polars().rows(), reference)


def test_largest_says_how_many_groups_must_be_close(client):
    assert [client.query(LOPSIDED, largest=n).until(0.01).state for n in (1, "all")] == ["stopped", "exact"]


def test_a_focus_adds_its_groups_to_those_shown(client):
    sql = "SELECT shop, SUM(amount) FROM sales GROUP BY shop ORDER BY shop"
    updates = client.query(sql, max_rows=1, max_step=0.3, focus=("shop", [19_999]))
    *_, last_estimate, _ = updates
    assert [shop for shop, _ in last_estimate.rows] == [0, 19_999]


def test_until_gives_the_same_columns_if_it_reaches_exact(client):
    answer = client.query("SELECT flag, COUNT(*) AS n FROM kinds GROUP BY flag").until(0.01)
    assert answer.state == "exact" and list(answer.to_pandas()) == ["flag", "n", "n_low", "n_high"]
    assert answer.to_pandas()["n_high"].tolist() == [1, 1, 1]


def test_every_type_survives_a_round_trip(client, reference):
    answer = client.query(KINDS).exact()
    assert answer.rows == reference(KINDS)
    assert HOSTILE[:4] not in answer._repr_html_()
    assert answer.to_pandas()["big"][0] == 9007199254740993 and answer.to_pandas()["big"].dtype == "Int64"
    client.load("copied", answer.to_polars())
    assert client.query(KINDS.replace("kinds", "copied")).exact().rows == reference(KINDS)


@pytest.mark.parametrize("number", ["ROW_NUMBER() OVER ()", "NTILE(1) OVER ()", "SUM(id)", "LENGTH('a')"])
def test_numbers_of_any_type_are_numbers(client, number):
    assert client.query(f"SELECT {number} FROM kinds WHERE id = 1").exact().rows == [(1,)]


def test_many_comments_are_no_trouble(client):
    assert client.query("/* a */" * 100 + "SELECT 1").exact().rows == [(1,)]


def test_loads_are_appended_once(client):
    frame = pd.DataFrame({"n": range(300_000), "word": pd.Categorical(["a", "b", None] * 100_000)}).iloc[::-1]
    assert [client.load("frames", frame, shard_key="n", load_id="one").repeated for _ in range(2)] == [
        False,
        True,
    ]
    with pytest.raises(ballpark.Error, match="other"):
        client.load("frames", pl.DataFrame({"other": range(3_000_000)}))
    assert client.query("SELECT COUNT(*), COUNT(word) FROM frames").exact().rows == [(300_000, 200_000)]


def test_leaving_the_loop_cancels(cluster, client):
    query = client.query(BY_REGION)
    with cluster.expecting_a_cancel():
        for _ in query:
            assert cluster.queries()
            break


def test_a_query_outlives_its_coordinator(cluster, client, means):
    with ExitStack() as later:
        with cluster.paused("worker"):
            updates = iter(client.query(BY_REGION, max_step=0.05))
            first = next(updates)
            later.enter_context(cluster.paused(cluster.coordinator_of(first.query_id)))
        rest = list(updates)
    fractions = [update.inputs["sales"] for update in [first, *rest]]
    assert fractions == sorted(fractions) and rest[-1].rows == means and rest[-1].query_id == first.query_id
    eventually(lambda: not cluster.queries())


def test_a_query_waits_out_an_outage_where_it_is(cluster, client, means):
    with cluster.paused("worker"):
        updates = iter(client.query(BY_REGION))
        waiting = list(islice((update for update in updates if update.state == "waiting"), 5))
    assert list(updates)[-1].rows == means and len(cluster.coordinators_of(waiting[0].query_id)) == 1


def test_a_query_leaves_a_coordinator_that_is_cut_off(cluster, client, means):
    with cluster.paused("worker"):
        updates = iter(client.query(BY_REGION))
        cluster.seem_cut_off(next(updates).query_id)
        eventually(lambda: len(cluster.coordinators_of(next(updates).query_id)) == 2)
    assert list(updates)[-1].rows == means


def test_the_last_rows_stand_while_a_resumed_query_waits(cluster, client):
    updates = iter(client.query("SELECT shop, SUM(amount) FROM sales GROUP BY shop", max_step=0.001))
    first = next(update for update in updates if update.rows)
    with cluster.paused("worker"), cluster.paused(cluster.coordinator_of(first.query_id)):
        assert next(update for update in updates if update.state == "waiting").rows
        updates.close()
    eventually(lambda: not cluster.queries())


@pytest.mark.parametrize(
    "cell, text",
    [
        ((74.9312, 74.1203, 75.7421), "74.9 ± 0.9"),
        ((-1234567, -1246000, -1223134), "-1,235,000 ± 12,000"),
        ((1234.5, 1234.5 - 8e-9, 1234.5 + 8e-9), "1,234.50 ± 0.01"),
        ((31.456, None, None), "~31 ± ?"),
        ((7.25, 7.25, None), "≥ 7.25"),
    ],
)
def test_digits_follow_the_bounds(cell, text):
    assert str(ballpark.Estimate(*cell)) == text


@pytest.fixture
def notebook(cluster, monkeypatch):
    for name, value in {**cluster.environment, "PYTHONPATH": str(ROOT / "python")}.items():
        monkeypatch.setenv(name, value)
    return nbformat.read(ROOT / "python/example.ipynb", as_version=4)


def test_the_example_notebook(notebook):
    nbclient.execute(notebook)
    shown = [
        output.data["text/html"]
        for cell in notebook.cells
        for output in cell.get("outputs", [])
        if "data" in output
    ]
    assert "<b>exact</b>" in shown[1] and "contract" in shown[1] and "Ada" in shown[-1]


def test_interrupting_the_kernel_cancels(cluster, notebook):
    source = f"import ballpark\nballpark.Client().query({BY_REGION!r})"
    runner = nbclient.NotebookClient(notebook)
    with runner.setup_kernel(), cluster.expecting_a_cancel():
        runner.kc.execute(source)
        eventually(cluster.queries)
        nbclient.util.run_sync(runner.km.interrupt_kernel)()


def test_the_types_check(tmp_path):
    subprocess.run(
        [sys.executable, "-m", "mypy", "--cache-dir", tmp_path, "ballpark"], cwd=ROOT / "python", check=True
    )


def test_every_type_can_be_a_parameter(client, reference):
    names = [name for name, *_ in reference("DESCRIBE kinds")]
    sql = "SELECT id FROM kinds WHERE " + " AND ".join(f"{name} = ${at}" for at, name in enumerate(names, 1))
    for row in reference(KINDS)[:2]:
        assert client.query(sql, row).exact().rows == [(row[0],)]
    among = "SELECT COUNT(*) FROM sales WHERE id IN $1"
    for ids in (range(3000), pd.Series([7, 8]), []):
        assert client.query(among, [ids]).exact().rows == [(len(ids),)]
    with pytest.raises(ballpark.Error, match="takes 1 parameters"):
        client.query(among, [1, 2]).exact()


def test_a_large_answer_arrives_whole_and_a_broken_one_not_at_all(client, reference):
    table = client.query("SELECT id, region, amount FROM sales").exact().to_arrow()
    assert [(len(table), pc.sum(table["amount"]).as_py())] == reference("SELECT COUNT(*), SUM(amount) FROM sales")
    sink = io.BytesIO()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write(table[:10])
    for length in (0, 50, -50, -8):
        with pytest.raises(OSError):
            _read_rows(io.BytesIO(sink.getvalue()[:length]), 20)
