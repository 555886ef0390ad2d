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

**A second cause.** The checker failed again, on a starved host. Its records showed rounds of a few milliseconds' work that took about a second each, since sending and meeting each waited in the queues.
After a loss, every earlier round's blocks were also made again in a stage of their own.

Now a stage sends and meets as many rounds as all before it, up to 48, and keeps their totals apart. Lost blocks are made in the stages in which they were first sent.
The load does not decide the stages, as it does for other queries, because the right side is aimed only between them.

| Two tables of 300,000 rows, 2 workers, three runs | Before, fully optimized | After, at `opt-level` 1 |
|---|---|---|
| At once, core-seconds | 0.19, 0.23, 0.21 | 0.15, 0.16, 0.17 |
| Steps of 4% | 1.3, 1.7, 1.4 | 1.2, 1.1, 0.9 |
| Steps of 1% | 5.0, 5.2, 4.3 | 2.4, 2.3, 2.7 |
| Steps of 1%, seconds | 6.2, 6.8, 4.9 | 1.2, 1.6, 1.7 |

Those were half an hour apart, on a busy host. Run alternately on 40 starved workers, an inner and a left join in steps of 10% took 29 and 12 s before, and 15 and 4 s after.

**What is left.** The scan still grows with the square of the rounds, and each round has blocks of its own. Small steps cost 6 or 7 times the whole query at 4%, and 15 times at 1%.
So `test_a_shuffled_join_in_small_steps_*` in `tests/defects/test_remnants.py`, which allows 5 times at 4%, is still expected to fail.

**Test.** `tests/defects/test_small_steps.py` checks the answers.
