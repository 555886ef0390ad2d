"""A value that was deleted from a partner leaves the side files, even where there is no room to make them again."""

from harness import eventually
from test_laying_out import DEAL, LEFT_JOIN, MANY_QUOTES, filled, is_laid_out


def test_side_files_that_cannot_be_dealt_for_lack_of_room_do_not_keep_a_deleted_value(up):
    cluster = filled(up, "--workers 1 --partitions 4 --copies 1", quotes=MANY_QUOTES)
    eventually(lambda: cluster.check(LEFT_JOIN) or is_laid_out(cluster), 180)
    earlier = list(cluster.dir.glob("data/*/side/*.side"))

    def size(files):
        return sum(file.stat().st_size for file in files)

    cluster.manage("down")
    # They fit, and leave no room for another.
    percent = 1 + 100 * size(earlier) // size(cluster.dir.glob("data/worker-0/segments/*"))
    cluster.variables["BALLPARK_PROJECTION_BUDGET"] = str(percent)
    cluster.manage("up")
    cluster.sql(DEAL)
    # Every segment has rows with this key.
    cluster.both("DELETE FROM quotes WHERE id = 3")
    eventually(lambda: cluster.check(LEFT_JOIN) or not any(file.exists() for file in earlier), 180)
    cluster.check(LEFT_JOIN)
