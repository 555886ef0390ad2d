# H32: a projection never caught up

**How it showed.** With a small load every second and a refresh that took over 4 s, a projection stayed behind for good, and many loads waited 4 s in vain.

**Cause.** A load gave up its refresh after 4 s, and the leader's step took in only what was pending as it began.

**Fix.** A load that finds the projection still behind, after one before it gave up, lets the leader finish and then brings its own refresh, within a minute.
Later loads wait twice as long as the last refresh took.

**Test.** `test_H32_*` in `tests/defects/test_liveness.py`.

**Cost.** Under such a trickle each load takes as long as a refresh. A refresh that takes over a minute is still left to the leader, and lands only when the loads pause.

**Who tried to break it.** Nobody yet.
