# A shuffled join in small steps was very slow

**How it showed.** In the checker of promises, joins with a `max_step` of 1% had read 48% to 65% when they were given up after 90 s. Without that field they took about a second.

**Cause.** `max_step` holds back the right side too, so both sides stay sampled to the end. Every round then opened all the earlier parcels, of a few dozen rows each, and indexed both sides again.

**Options.** Reading the right side at once would break what `max_step` promises of every input. Two others were built.

1. *A symmetric hash join*, in the commit "Keep a shuffled join's earlier rows in growing indexes". A round touches only the rows that match. It is charged about 70 bytes a row, and an owner with no room falls back to the old way.
2. *A semi-join reduction*, in "Reduce a shuffled join's old rows by the new rows' keys", which removed the first. Each round's parcels are merged. A round scans the old rows, and indexes only those whose key has a new row. They stay packed, and can spill.

Core-seconds for two tables of 600,000 rows in 128 rounds, on three cores of a busy machine. The release was fully optimized, and the two options were built at `opt-level` 1.
The release and option 1 were run alternately, and option 2 afterwards.

| | `c173364` | Option 1 | Option 2 |
|---|---|---|---|
| 2 workers with ample memory | 32.2, 30.3, 33.6 | 3.8, 3.7, 4.2 | 7.0, 7.0, 6.9 |
| 5 workers of 700 MiB, once | 101.6 | 34.8 | 12.7 |

Without `max_step`, all took 0.2 to 0.6. Option 1 looked like the answer until it was run on small workers, which is where the check had failed. Option 2 has no such cliff, so it was chosen.

An interval also depends on the heaviest key so far. That is a maximum over rounds, so a round needs only the keys whose weight has grown. On five queries with one seed, all 32 estimates and their bounds were the same as the release's.

**What is left.** The scan still grows with the square of the rounds, and each round visits every partition. Small steps cost 8 times the whole query at 4%, and about 20 times at 1%.
So `test_a_shuffled_join_in_small_steps_*` in `tests/defects/test_remnants.py`, which allows 5 times at 4%, is still expected to fail.

**Test.** `tests/defects/test_small_steps.py` checks the answers.
