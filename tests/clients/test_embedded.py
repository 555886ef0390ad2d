"""With no URL and no token, the command line and Python start a cluster of their own."""

import fcntl
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import ballpark
import duckdb
import pytest
from conftest import BINARY, ROOT, eventually

TOTAL = "SELECT COUNT(*) AS n, SUM(events.n) AS total FROM 'events/*.parquet'"


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    for name in ("BALLPARK_URL", "BALLPARK_TOKEN"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("BALLPARK_HOME", str(tmp_path / "home"))
    monkeypatch.setenv("BALLPARK_BINARY", str(BINARY))
    monkeypatch.chdir(tmp_path)
    write("events/a.parquet", 1000)
    yield
    assert not is_running()


def write(path, rows):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    duckdb.execute(f"COPY (SELECT i AS n, i % 3 AS kind FROM range({rows}) r(i)) TO '{path}'")


def query(sql):
    return subprocess.run([BINARY, "query", "--format", "csv", sql], capture_output=True, text=True)


def is_running():
    """A node holds its lock for as long as it runs."""
    folder = os.path.join(os.environ["BALLPARK_HOME"], "run")
    for name in next(os.walk(folder))[2] if os.path.exists(folder) else []:
        with open(os.path.join(folder, name)) as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
    return False


def test_files_are_loaded_once_and_again_when_they_change():
    first, second = query(TOTAL), query(TOTAL)
    assert first.stdout == second.stdout == "n,total\n1000,499500\n"
    assert "Loading" in first.stderr and not second.stderr and not is_running()
    write("events/b.parquet", 10)
    assert query(TOTAL).stdout == "n,total\n1010,499545\n"
    write("events/a.parquet", 3)
    assert query(TOTAL).stdout == "n,total\n13,48\n"
    assert query("SHOW TABLES").stdout.count("events_") == 1


def test_the_same_pattern_in_another_folder_is_other_files(monkeypatch):
    write("other/events/a.parquet", 4)
    query(TOTAL)
    monkeypatch.chdir("other")
    assert query(TOTAL).stdout == "n,total\n4,6\n"


def test_files_join_as_in_duckdb_and_other_strings_are_left_alone():
    with open("kinds.csv", "w") as file:
        file.write("kind,label\n0,a.b\n1,c\n")
    sql = """SELECT label, SUM(e.n) AS total FROM read_parquet('events/a.parquet') e JOIN 'kinds.csv' USING (kind)
             WHERE kinds.label IS DISTINCT FROM 'a.b' GROUP BY 1"""
    assert query(sql).stdout == "label,total\n{},{}\n".format(*duckdb.execute(sql).fetchone())


def test_clients_that_come_together_share_one_cluster_and_one_load():
    with ThreadPoolExecutor(6) as pool:
        assert {done.stdout or done.stderr for done in pool.map(query, [TOTAL] * 12)} == {
            "n,total\n1000,499500\n"
        }


def test_refusals_say_what_to_do(monkeypatch):
    assert f"no file matches {os.getcwd()}/none/*.csv" in query("SELECT * FROM 'none/*.csv'").stderr
    assert "unexpected argument '--hive-partitioning" in query("SELECT * FROM read_parquet('events/*', hive_partitioning = true)").stderr
    monkeypatch.setenv("BALLPARK_TOKEN", "any")
    assert "set BALLPARK_URL" in query(TOTAL).stderr
    monkeypatch.setenv("BALLPARK_URL", "http://127.0.0.1:1")
    assert "ballpark load events" in query(TOTAL).stderr


def test_python_holds_the_cluster_while_other_clients_come_and_go():
    with ballpark.Client() as client:
        assert client.query(f"{TOTAL} WHERE n < $1", [10]).exact().rows == [(10, 45)]
        assert not query(TOTAL).stderr and is_running()
        with pytest.raises(ballpark.Error, match="no file matches"):
            client.query("SELECT * FROM 'none.csv'").exact()


def test_the_cluster_stops_when_its_client_is_killed():
    program = f"import ballpark; print(ballpark.query({TOTAL!r}).exact().rows[0][0], flush=True); input()"
    environment, pipe = {**os.environ, "PYTHONPATH": str(ROOT / "python")}, subprocess.PIPE
    with subprocess.Popen(
        [sys.executable, "-c", program], env=environment, stdin=pipe, stdout=pipe
    ) as client:
        assert client.stdout.readline() == b"1000\n" and is_running()
        client.kill()
    eventually(lambda: not is_running())


def test_a_file_hides_no_table_whose_name_its_own_begins_with():
    write("./orders.parquet", 3)
    write("./orders-new.parquet", 1)
    new = "SELECT 1 FROM 'orders-new.parquet' WHERE n = orders.n"
    assert query(f"SELECT COUNT(*) AS n FROM 'orders.parquet' WHERE NOT EXISTS ({new})").stdout == "n\n2\n"


def test_a_query_of_files_can_be_exported():
    subprocess.run([BINARY, "export", "SELECT COUNT(*) AS n FROM 'events/*.parquet'", "out.parquet"], check=True)
    assert duckdb.execute("FROM 'out.parquet'").fetchall() == [(1000,)]


def test_a_query_of_files_takes_a_list_after_in():
    with ballpark.Client() as client:
        assert client.query("SELECT SUM(n) FROM 'events/a.parquet' WHERE n IN $1", [[7, 9]]).exact().rows == [(16,)]
