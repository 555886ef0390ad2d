"""Every kind of statement counts once under its id, whatever has become of what it names."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually
from test_sent_again import error_of


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --coordinators 2 --partitions 1")


@pytest.fixture
def t(cluster, request):
    """The name of a new table with the row (1, 0). It has a `_source` too."""
    name = "t_" + "".join(filter(str.isalnum, request.node.name)).lower()[-40:]
    cluster.sql(f"CREATE TABLE {name} (id INT PRIMARY KEY, n INT)")
    cluster.sql(f"INSERT INTO {name} VALUES (1, 0)")
    cluster.sql(f"CREATE TABLE {name}_source AS SELECT 2 AS id")
    return name


def state(cluster, t):
    names = [row[0] for row in cluster.sql("SHOW TABLES") if row[0].startswith(t)]
    return {name: cluster.sql(f"SELECT * FROM {name} ORDER BY 1") for name in names}


NEW_TABLE = ["CREATE TABLE {t}_new AS SELECT 7 AS id"]
CASES = {
    "renamed_table": ("UPDATE {t} SET n = n + 1", ["ALTER TABLE {t} RENAME TO {t}_old"]),
    "dropped_table": ("DELETE FROM {t} WHERE id = 1", ["DROP TABLE {t}"]),
    "dropped_source": ("INSERT INTO {t} SELECT id, 0 FROM {t}_source", ["DROP TABLE {t}_source"]),
    "renamed_copy": ("CREATE TABLE {t}_copy AS SELECT * FROM {t}", ["ALTER TABLE {t}_copy RENAME TO {t}_moved"]),
    "later_replacement": (
        "CREATE OR REPLACE TABLE {t} AS SELECT 5 AS id",
        ["CREATE OR REPLACE TABLE {t} AS SELECT 6 AS id"],
    ),
    "emptying": ("CREATE OR REPLACE TABLE {t} (id INT)", ["INSERT INTO {t} VALUES (3)"]),
    "first_replacement": ("CREATE OR REPLACE TABLE {t}_new AS SELECT 5 AS id", ["INSERT INTO {t}_new VALUES (3)"]),
    "drop_of_nothing": ("DROP TABLE IF EXISTS {t}_new", NEW_TABLE),
    "column": ("ALTER TABLE {t} DROP COLUMN n", ["ALTER TABLE {t} ADD COLUMN n INT", "UPDATE {t} SET n = 4"]),
    "no_column": ("ALTER TABLE {t} DROP COLUMN IF EXISTS m", ["ALTER TABLE {t} ADD COLUMN m INT"]),
    "renaming": ("ALTER TABLE {t} RENAME TO {t}_old", ["ALTER TABLE {t}_old RENAME TO {t}"]),
}


@pytest.mark.parametrize("case", CASES)
def test_a_repeat_is_acknowledged_as_the_first_was_and_changes_nothing(cluster, t, case):
    change, meanwhile = CASES[case]
    first = cluster.sql(change.format(t=t), statement_id="once")
    for sql in meanwhile:
        cluster.sql(sql.format(t=t))
    before = state(cluster, t)
    assert cluster.sql(change.format(t=t), statement_id="once", url=cluster.urls[1]) == first
    assert state(cluster, t) == before


def test_a_repeated_grant_does_not_undo_a_revocation(cluster, t):
    token = cluster.issue("ada")
    cluster.sql(f"REVOKE SELECT ON {t} FROM PUBLIC")
    cluster.sql(f"GRANT SELECT ON {t} TO ada", statement_id="once")
    cluster.sql(f"REVOKE SELECT ON {t} FROM ada")
    cluster.sql(f"GRANT SELECT ON {t} TO ada", statement_id="once")
    assert error_of(cluster, f"SELECT * FROM {t}", token=token)["code"] == "forbidden"


@pytest.mark.parametrize(
    "other",
    [
        "INSERT INTO {t}_source SELECT 3",
        "DROP TABLE {t}_source",
        "CREATE OR REPLACE TABLE {t}_source AS SELECT 9 AS id",
    ],
    ids=["same_rows", "drop", "replacement"],
)
def test_another_statement_under_a_used_id_is_refused(cluster, t, other):
    cluster.sql(f"INSERT INTO {t}_source VALUES (3)", statement_id="used")
    assert error_of(cluster, other.format(t=t), statement_id="used")["code"] == "load_id_reused"
    assert cluster.sql(f"SELECT id FROM {t}_source ORDER BY id") == [[2], [3]]


def test_a_new_table_of_the_same_name_has_its_own_ids(cluster, t):
    for _ in range(2):
        cluster.sql(f"CREATE TABLE {t}_new AS SELECT 1 AS id", statement_id="make")
        cluster.sql(f"INSERT INTO {t}_new VALUES (2)", statement_id="fill")
        assert cluster.sql(f"SELECT id FROM {t}_new ORDER BY id") == [[1], [2]]
        cluster.sql(f"DROP TABLE {t}_new")


def test_a_statement_that_is_sent_several_times_at_once_counts_once(cluster, t):
    for number, sql in enumerate(
        [f"CREATE OR REPLACE TABLE {t} AS SELECT id, n + 1 AS n FROM {t}", f"DROP TABLE {t}_source"]
    ):
        with ThreadPoolExecutor(6) as pool:
            sent = [pool.submit(cluster.sql, sql, statement_id=str(number), url=url) for url in 3 * cluster.urls]
        assert len({str(it.result()) for it in sent}) == 1
    assert state(cluster, t) == {t: [[1, 1]]}


def test_an_id_outlasts_a_checkpoint_and_a_restart(up):
    cluster = up("--workers 1 --coordinator-flag=--history-seconds=1")
    cluster.sql("CREATE TABLE t (id INT)")
    cluster.sql("DROP TABLE t", statement_id="once")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    version = cluster.last("SELECT * FROM t")["snapshot"]

    def has_left_the_log():
        cluster.sql("CREATE OR REPLACE VIEW tick AS SELECT 1")
        return any(int(it.name) >= version for it in cluster.dir.glob("catalog/checkpoints/*") if it.name.isdigit())

    eventually(has_left_the_log, every=0.5)
    cluster.kill("coordinator-0")
    cluster.start("coordinator-0")
    assert cluster.sql("DROP TABLE t", statement_id="once") == [["dropped t"]]
    assert cluster.sql("SELECT * FROM t") == [[1]]


def test_KF01_ids_come_back_with_a_backup(up, tmp_path):
    job = [
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t AS SELECT 1 AS n",
        "CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n FROM t",
    ]

    def run(cluster):
        return [cluster.sql(sql, statement_id=str(step)) for step, sql in enumerate(job)]

    cluster = up("--workers 1")
    replies = run(cluster)
    cluster.sql("INSERT INTO t VALUES (7)")
    cluster.run("backup", tmp_path / "backup")
    restored = up("--workers 1")
    restored.run("restore", tmp_path / "backup")
    assert run(restored) == replies
    assert restored.sql("SELECT n FROM t ORDER BY n") == [[2], [7]]
