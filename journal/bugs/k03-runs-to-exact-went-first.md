# K03: runs to exact went ahead of every analyst

**How it showed.** Under three times its capacity, the cluster answered at 65% to 69.7% of it for 10 s at a time, where 70% is promised.
`overload_fixed` with seed 7919 showed it again at `490106c`: 8.7 answers a second, of 12.7.

**Found by.** The fault suite, with a new seed.

**Cause.** No round was ever read in the background. In that run no worker so much as started a background thread. A query in the background is urgent
while it has rounds that are read and not yet published, and since `386d406` the rounds of a stage counted as such before the stage was sent.
So a run to exact kept the priority of its age. Under overload it is the oldest query of all, and went ahead of 300 that were waiting.
Those runs took from 6% to 20% of the workers' time in each 10 s, as they happened to fall, and a few long ones could hold up every analyst for minutes.
The metric `urgent_rounds` counted them as meant, and not as sent.

**Fix.** Rounds are at hand only once their stage is in.

**Test.** `test_K03_*` in `tests/defects/test_overload.py`, and every script in `query/rounds.rs`. At `437cddb`, `overload_fixed` passed twice with seed 7919: its worst 10 s had 94% and 77% of capacity. Seed 5 passed at `3ffe6fc`, with 79%.

**Cost.** On a saturated cluster a run to exact waits, as the design says: in `overload_fixed`, about 5 s from usable to exact, where it was 0.6.

**Who tried to break it.** A tester who did not write it tried to starve five runs to exact, on two cores, behind 30 analysts who never paused. Plain, nested, shuffled and twice-read ones took 39 to 59 s, where they had taken 0.6 to 4.4, and all equalled DuckDB. Beside two spinning programs the slowest took 27 s.
