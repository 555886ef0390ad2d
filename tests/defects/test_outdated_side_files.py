"""A value that was deleted from a partner leaves the side files, even where there is no room to make them again."""

from harness import eventually
from test_laying_out import DEAL, LEFT_JOIN, MANY_QUOTES, filled, is_laid_out


def size(file):
    return file.stat().st_size


def test_side_files_that_cannot_be_dealt_for_lack_of_room_do_not_keep_a_deleted_value(up):
    cluster = filled(up, "--workers 1 --partitions 1 --copies 1", quotes=MANY_QUOTES)
    eventually(lambda: cluster.check(LEFT_JOIN) or is_laid_out(cluster), 180)
    cluster.manage("down")
    earlier, segments = (list(cluster.dir.glob(f"data/worker-0/{it}")) for it in ("side/*.side", "segments/*"))
    costs, all_bytes = max(earlier, key=size), sum(map(size, segments))
    # They fit, and leave far too little room for another file of the costs.
    assert size(costs) > all_bytes / 25
    cluster.variables["BALLPARK_PROJECTION_BUDGET"] = str(1 + 100 * sum(map(size, earlier)) // all_bytes)
    cluster.manage("up")
    cluster.both("DELETE FROM quotes WHERE id = 3")
    cluster.sql(DEAL)
    eventually(lambda: cluster.check(LEFT_JOIN) or not costs.exists(), 180)
    cluster.check(LEFT_JOIN)
