"""A cluster's folder and a backup that an earlier release wrote open whole.

They are in format-13/ (from 255d56e), format-14/ (c173364), format-15/ (a220714) and format-16/ (6d0ddfd), by the
catalog's format, with no keys or tokens. All have segments 12 and backup 9. To write one again, run this file with
its number, and with BALLPARK_BINARY set to that release.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, Refused, eventually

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
# This form is refused in a new statement, and not in a stored view.
ROUNDED = "CREATE VIEW rounded AS SELECT CAST(ROUND(CAST(pay AS DECIMAL), 2) AS DOUBLE) AS pay FROM payroll"
ROUNDED_TODAY = ROUNDED.replace("DECIMAL", "DECIMAL(18, 3)")


def load(cluster, load_id):
    cluster.run("load", "payroll", "-", "--format=csv", "--type=pay=DOUBLE", "--load-id", load_id, input=LOADS[load_id])


def has_projection(cluster):
    return [row[:3] for row in cluster.sql("SHOW PROJECTIONS")] == [["by_dept", "current", 3]]


def fixture_of(number):
    return Path(__file__).with_name(f"format-{number}")


def write_fixture(scratch, fixture):
    cluster = Cluster(scratch, f"{FLAGS} --coordinator-flag=--history-seconds=2")
    for load_id in LOADS:
        load(cluster, load_id)
    for statement in STATEMENTS:
        cluster.sql(statement)
    eventually(lambda: has_projection(cluster))
    # All that goes into a checkpoint, and the rest into entries after it.
    version = cluster.last("SELECT COUNT(*) FROM payroll")["snapshot"]
    eventually(lambda: any(int(file.stem) >= version for file in cluster.dir.glob("catalog/checkpoints/[0-9]*")))
    cluster.sql(ROUNDED_TODAY if fixture >= fixture_of(15) else ROUNDED)
    cluster.sql("CREATE VIEW total AS SELECT SUM(pay) FROM payroll", token=cluster.tokens["loader"])
    shutil.rmtree(fixture, ignore_errors=True)
    cluster.run("backup", fixture / "backup")
    cluster.down()
    for folder in FOLDERS:
        shutil.copytree(
            cluster.dir / folder, fixture / folder, ignore=shutil.ignore_patterns("*spare", "history", "clock")
        )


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
@pytest.mark.parametrize("number", [13, 14, 15, 16])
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


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_fixture(scratch, fixture_of(sys.argv[1]))
