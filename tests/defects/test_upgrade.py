"""A cluster's folder and a backup that an earlier release wrote open whole.

They are in format-13/ (from 255d56e), format-14/ (c173364), format-15/ (a220714), format-16/ (6d0ddfd),
format-17/ (6cc3c335) and format-18/ (9b80bfc7), by the catalog's format, with no keys or tokens. All have segments 12
and backup 9. To write one again, run this file with its number, with PYTHONPATH=python, and with BALLPARK_BINARY set to
that release.
"""

import shutil
import sys
import tempfile
from datetime import date, timedelta
from pathlib import Path

import pytest
import upgrade_samples
from harness import Cluster, Refused, eventually
from test_catalog import change_node
from test_retention import ids, jump
from test_transactions import postgres

FLAGS = "--workers 1 --partitions 1 --layout fixed"
FOLDERS = ("catalog", "data")
LOADS = {"monday": "id,dept,pay\n1,sales,10.5\n2,board,20.5\n", "tuesday": "id,dept,pay\n3,sales,30.5\n4,ops,40.5\n"}
STATEMENTS = [
    "DELETE FROM payroll WHERE id = 4",
    "UPDATE payroll SET pay = pay + 1 WHERE id = 1",
    "CREATE PROJECTION by_dept WITH (shard_key = dept) AS SELECT dept, pay FROM payroll",
    "REVOKE SELECT ON payroll FROM PUBLIC",
    "GRANT SELECT ON payroll TO loader",
    "CREATE VIEW staff AS SELECT * EXCLUDE (pay) FROM payroll",
]
ORDERS = {"first": "id,n\n1,10\n", "wider": "id,n,note\n3,30,new\n", "last": "id,n,note\n2,20,\n"}
# This form is refused in a new statement, and not in a stored view.
ROUNDED = "CREATE VIEW rounded AS SELECT CAST(ROUND(CAST(pay AS DECIMAL), 2) AS DOUBLE) AS pay FROM payroll"
ROUNDED_TODAY = ROUNDED.replace("DECIMAL", "DECIMAL(18, 3)")


def load(cluster, load_id):
    cluster.run("load", "payroll", "-", "--format=csv", "--type=pay=DOUBLE", "--load-id", load_id, input=LOADS[load_id])


def load_orders(cluster, load_id):
    flags = ["--format=csv", "--merge-schema", "--load-id", load_id]
    return cluster.run("load", "orders", "-", *flags, input=ORDERS[load_id]).stdout


def load_days(cluster, table, days, *flags):
    """They come through a pipe, so that a fixture names no file."""
    rows = "".join(f"{day},{date(2020, 1, 1) + timedelta(day)}\n" for day in days)
    cluster.run("load", table, "-", "--format=csv", *flags, input=f"id,day\n{rows}")


def with_retention(cluster, table):
    load_days(cluster, table, range(30), "--time-column=day")
    cluster.sql(f"ALTER TABLE {table} SET (retention = '29 days')")


def has_projection(cluster):
    return [row[:3] for row in cluster.sql("SHOW PROJECTIONS")] == [["by_dept", "current", 3]]


def fixture_of(number):
    return Path(__file__).with_name(f"format-{number}")


def hold_a_jump(cluster):
    with_retention(cluster, "held")
    load_days(cluster, "held", range(700, 702))
    eventually(lambda: jump(cluster, "held"))


def write_entries_of_several_parts(cluster):
    """Others follow each of them, so the tables show whether the log was read past it."""
    with_retention(cluster, "days")
    load_days(cluster, "days", range(30, 400), "--load-id=year")
    eventually(lambda: ids(cluster, "days") == [*range(370, 400)])
    cluster.run("undo", "days", "year")
    load_days(cluster, "days", range(30, 32), "--load-id=late")
    eventually(lambda: ids(cluster, "days") == [*range(2, 32)])
    cluster.sql("DELETE FROM days WHERE id IN (1, 10)")

    for load_id in ORDERS:
        load_orders(cluster, load_id)
    with postgres(cluster) as db:
        db.execute("BEGIN; CREATE TABLE lines AS SELECT 0 AS spare, 1 AS id UNION ALL SELECT 0, 2")
        db.execute("DELETE FROM lines WHERE id = 2")
        db.execute("CREATE VIEW ordered AS SELECT id, n FROM lines JOIN orders USING (id); COMMIT")
        with db.pipeline():
            db.execute("INSERT INTO orders (id, n) VALUES (4, 40)")
            db.execute("UPDATE orders SET n = n + 1 WHERE id IN (1, 4)")
    cluster.sql("ALTER TABLE lines DROP COLUMN spare")


def write_fixture(scratch, fixture):
    has_versions = fixture >= fixture_of(18)
    versions = upgrade_samples.KEEP_VERSIONS if has_versions else ""
    cluster = Cluster(scratch, f"{FLAGS} --coordinator-flag=--history-seconds=2 {versions}", **upgrade_samples.clock(0))
    shutil.rmtree(fixture, ignore_errors=True)
    for load_id in LOADS:
        load(cluster, load_id)
    for statement in STATEMENTS:
        cluster.sql(statement)
    eventually(lambda: has_projection(cluster))
    if fixture >= fixture_of(17):
        hold_a_jump(cluster)
    if has_versions:
        upgrade_samples.write(cluster, "early")
        cluster.run("backup", fixture / "backup")
    # All that goes into a checkpoint, and the rest into entries after it.
    version = cluster.last("SELECT COUNT(*) FROM payroll")["snapshot"]
    eventually(lambda: any(int(file.stem) >= version for file in cluster.dir.glob("catalog/checkpoints/[0-9]*")))
    if fixture >= fixture_of(17):
        # From here on the history is kept, so that the loads can still be undone after the upgrade.
        cluster.manage("down")
        flags = [flag for flag in cluster.nodes["coordinator-0"]["flags"] if "history-seconds" not in flag]
        change_node(cluster, "coordinator-0", flags=flags)
        cluster.manage("up")
        write_entries_of_several_parts(cluster)
    if has_versions:
        upgrade_samples.write(cluster, "late")
    cluster.sql(ROUNDED_TODAY if fixture >= fixture_of(15) else ROUNDED)
    cluster.sql("CREATE VIEW total AS SELECT SUM(pay) FROM payroll", token=cluster.tokens["loader"])
    cluster.run("backup", fixture / "backup")
    cluster.down()
    for folder in FOLDERS:
        passing = shutil.ignore_patterns("*spare", "*.inodes", "history*", "clock", "tokens-seen")
        shutil.copytree(cluster.dir / folder, fixture / folder, ignore=passing)


def upgrade(cluster, fixture):
    cluster.manage("down")
    for folder in FOLDERS:
        shutil.rmtree(cluster.dir / folder)
        shutil.copytree(fixture / folder, cluster.dir / folder)
    cluster.manage("up")


def restore(cluster, fixture):
    flags = ["--without-load-ids"] if fixture == fixture_of(13) else []
    cluster.run("restore", shutil.copytree(fixture / "backup", cluster.folder / "backup"), *flags)


def assert_whole(cluster, known_loads):
    reader, loader = cluster.tokens["reader"], cluster.tokens["loader"]
    for load_id in known_loads:
        load(cluster, load_id)
    rows = [[1, "sales", 11.5], [2, "board", 20.5], [3, "sales", 30.5]]
    assert cluster.sql("SELECT id, dept, pay FROM payroll ORDER BY 1", token=loader) == rows
    assert cluster.sql("SELECT * FROM staff ORDER BY 1", token=reader) == [row[:2] for row in rows]
    assert cluster.sql("SELECT * FROM rounded ORDER BY 1", token=reader) == [row[2:] for row in rows]
    assert cluster.sql("SELECT * FROM total", token=loader) == [[62.5]]
    with pytest.raises(Refused, match="forbidden"):
        cluster.sql("SELECT * FROM payroll", token=reader)
    eventually(lambda: has_projection(cluster))


@pytest.mark.parametrize("bring_in", [upgrade, restore])
@pytest.mark.parametrize("number", [13, 14, 15, 16, 17, 18])
def test_what_an_earlier_release_wrote_opens_whole_and_can_be_added_to(up, bring_in, number):
    fixture = fixture_of(number)
    records = list(fixture.glob("catalog/*/*"))
    assert {(file.parent.name, file.read_bytes()[0]) for file in records} == {
        ("checkpoints", number),
        ("entries", number),
    }
    cluster = up(FLAGS)
    bring_in(cluster, fixture)
    # These are the two steps of an upgrade from 13, which kept no authors of views, and no ids of loads in a backup.
    known_loads = [] if (number, bring_in) == (13, restore) else LOADS
    if number == 13:
        for view in (STATEMENTS[-1], ROUNDED_TODAY):
            assert len(cluster.sql(f"SELECT * FROM {view.split()[2]}")) == 3
            cluster.sql(view.replace("CREATE", "CREATE OR REPLACE"))
    assert_whole(cluster, known_loads)

    cluster.sql("ALTER TABLE payroll ADD COLUMN bonus BIGINT")
    for name in cluster.nodes:
        cluster.kill(name)
    cluster.manage("up")
    assert_whole(cluster, known_loads)


def assert_entries_of_several_parts(cluster):
    assert cluster.sql("SELECT * FROM orders ORDER BY id") == [
        [1, 11, None],
        [2, 20, None],
        [3, 30, "new"],
        [4, 41, None],
    ]
    assert cluster.sql("SELECT * FROM lines") == [[1]]
    assert cluster.sql("SELECT * FROM ordered") == [[1, 11]]
    assert ids(cluster, "days") == [*range(2, 10), *range(11, 32)]
    assert eventually(lambda: jump(cluster, "held")) == {"from": "2020-01-30", "to": "2021-12-02"}
    assert ids(cluster, "held") == [*range(30), 700, 701]


@pytest.mark.parametrize("bring_in", [upgrade, restore])
@pytest.mark.parametrize("number", [17, 18])
def test_transactions_retentions_and_undos_of_an_earlier_release_open_whole(up, bring_in, number):
    cluster = up(FLAGS)
    bring_in(cluster, fixture_of(number))
    assert_entries_of_several_parts(cluster)
    for load_id in ORDERS:
        assert "nothing was added twice" in load_orders(cluster, load_id)
    # The undone year has left no mark on the day that the retention counts from.
    load_days(cluster, "days", range(32, 33))
    eventually(lambda: ids(cluster, "days") == [*range(3, 10), *range(11, 33)])


def test_a_load_from_before_an_upgrade_can_be_undone_after_it(up):
    cluster = up(FLAGS)
    upgrade(cluster, fixture_of(17))
    cluster.sql("DELETE FROM days WHERE id = 20")
    cluster.run("undo", "days", "late")
    assert ids(cluster, "days") == [0, *range(2, 10), *range(11, 20), *range(21, 30)]
    cluster.run("undo", "orders", "last")
    assert cluster.sql("SELECT * FROM orders ORDER BY id") == [[1, 11, None], [3, 30, "new"], [4, 41, None]]
    # That release added this load's column by rewriting the table. The column stays.
    cluster.run("undo", "orders", "wider")
    assert cluster.sql("SELECT * FROM orders ORDER BY id") == [[1, 11, None], [4, 41, None]]


def test_rows_from_before_an_earlier_releases_added_column_come_back_and_last(up):
    cluster = up(FLAGS)
    upgrade(cluster, fixture_of(17))
    cluster.run("undo", "orders", "wider")
    cluster.manage("down")
    cluster.manage("up")
    assert cluster.sql("SELECT * FROM orders ORDER BY id") == [[1, 11, None], [2, 20, None], [4, 41, None]]
    cluster.run("undo", "orders", "last")
    load_orders(cluster, "wider")
    assert cluster.sql("SELECT * FROM orders ORDER BY id") == [[1, 11, None], [3, 30, "new"], [4, 41, None]]


def test_a_checkpoint_in_the_new_format_keeps_what_the_old_one_had(up):
    cluster = up(f"{FLAGS} --coordinator-flag=--history-seconds=1")
    upgrade(cluster, fixture_of(17))
    cluster.sql("ALTER TABLE lines ADD PRIMARY KEY (id)")
    restart_from_a_checkpoint(cluster)
    assert_whole(cluster, LOADS)
    assert_entries_of_several_parts(cluster)


def restart_from_a_checkpoint(cluster):
    cluster.sql("CREATE TABLE since (id BIGINT)")
    version = cluster.last("SELECT COUNT(*) FROM payroll")["snapshot"]
    eventually(lambda: any(int(file.stem) >= version for file in cluster.dir.glob("catalog/checkpoints/[0-9]*")))
    cluster.manage("down")
    cluster.manage("up")


@pytest.mark.parametrize("check", [upgrade_samples.assert_present, upgrade_samples.assert_past])
@pytest.mark.parametrize("checkpointed", [False, True])
def test_deleted_keys_versions_and_schemas_of_an_earlier_release_open_whole(up, check, checkpointed):
    history = "--coordinator-flag=--history-seconds=1" if checkpointed else ""
    cluster = up(f"{FLAGS} {upgrade_samples.KEEP_VERSIONS} {history}", **upgrade_samples.clock(1))
    upgrade(cluster, fixture_of(18))
    if checkpointed:
        restart_from_a_checkpoint(cluster)
    for era in upgrade_samples.ERAS:
        check(cluster, era)


def test_deleted_keys_and_schemas_of_an_earlier_releases_backup_open_whole(up):
    cluster = up(FLAGS)
    restore(cluster, fixture_of(18))
    for era in upgrade_samples.ERAS:
        upgrade_samples.assert_present(cluster, era)


def test_an_earlier_releases_backup_keeps_its_versions_under_the_next_backup(up):
    cluster = up(FLAGS)
    upgrade(cluster, fixture_of(18))
    backup = shutil.copytree(fixture_of(18) / "backup", cluster.folder / "backup")
    first = min(int(file.stem) for file in backup.glob("versions/*.json"))
    cluster.sql("DROP TABLE early.renamed")
    cluster.run("backup", backup, "--keep-days", 30_000, "--moved")
    empty = up(FLAGS)
    empty.run("restore", backup, "--version", first)
    upgrade_samples.assert_present(empty, "early")


def test_a_load_of_deletions_from_before_an_upgrade_is_undone_with_its_deleted_keys(up):
    cluster = up(FLAGS, **upgrade_samples.clock(1))
    upgrade(cluster, fixture_of(18))
    cluster.run("undo", "late.last_fed", "deletions")
    upgrade_samples.feed(cluster, "late.last_fed", "next", "9,4,c")
    assert upgrade_samples.keys(cluster, "late.last_fed") == [1, 2, 3, 9]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_fixture(scratch, fixture_of(sys.argv[1]))
