# H32: a projection never caught up

**How it showed.** With a small load every second and a refresh that took over 4 s, a projection stayed behind for good, and many loads waited 4 s in vain.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A load gave up its refresh after 4 s, and the leader's step took in only what was pending as it began.

**Fix.** A load that finds the projection still behind, after one before it gave up, lets the leader finish and then brings its own refresh, within a minute.
If that is in vain because the refresh is slow, and the leader does get on, the next waits four times as long, up to 64 minutes. Later loads wait twice as long as the last refresh took.
A refresh that keeps failing or being overtaken gains no more time, and once a client gives up, loads wait only their usual seconds again.

**Test.** `test_H32_*` in `tests/defects/test_liveness.py`, and for refreshes of minutes, `loads_come_to_wait_long_enough_for_a_slow_refresh_and_go_on_doing_so`.

**Cost.** Under such a trickle each load takes as long as a refresh. That may be minutes, and the load that catches up takes up to three times as long. Drop the projection if quick loads matter more.

**Who tried to break it.** A second engineer, who did not write it, stopped the workers for 95% of the time under a trickle of loads, so that the leader's steps took a minute. A load waited its minute in vain, so the longer waits above were added. With those, the next took 94 s and caught up, the one after kept up in 43 s, and the answer equalled DuckDB's. A tester then raced three trickles, of rows and of partners, through two coordinators for 150 s, with workers killed, paused and stalled, and clients that gave up 36 times. All 67 loads went in, the slowest in 29 s, the projection was current 2 s after, and 72 answers equalled those of the tables. No load waited for over a minute, so the longest waits were not reached.
