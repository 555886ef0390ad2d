# JS08: side files passed their budget after updates

**Found by.** A model tester of the limits, on one host.

**How it showed.** Under `--projection-budget 30`, they took about as much as their table after three `UPDATE`s. Under a feed a worker kept 27,000 of them after 15 minutes, and counted its 34,000 segments every 2 s.

**Cause.** The budget was a share of all a worker's files, which include earlier versions. Those versions' side files stayed for a day.

**Fix.** A worker asks a coordinator which of its segments are current, and how large the rest are (`layout/stored/budget`). It asks at most every 10 s, and only if the catalog has moved or it has files of other segments.
Those files go after 30 s unread. It counts its folders at each sweep, and otherwise only before it refuses a file.

**Tests.** tests/defects/test_limits.py, `JS08`, and the unit test of `layout/stored/budget`.

**Cost.** One new message, for which a coordinator walks its catalog at most every 5 s. An `UPDATE` earns room for up to 15 s. A table that is restored or undropped may have to be laid out again.
