# I04: a query by shard key stopped without its largest groups

**How it showed.** With one hot key, a `ROUND` or a share, it stopped after 6% and lacked most of the 10 largest groups.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Such groups are read whole or not at all. The only guard was that the error was not zero.

**Fix.** An answer is not usable while one of the groups that decide it is whole. In a nested query each row carries that mark
through joins, unions and aggregates.

**Test.** In `tests/defects/test_intervals.py`: `test_I04_*`.

**Cost.** Those queries run to the exact answer, unless all the deciding groups are hot keys or the analyst names a focus.

**Who tried to break it.** A second engineer, who did not write it, grouped by a shard key with two hot values: as text, plus one,
through a joined name, under HAVING and in a ROLLUP. Each ran on to the exact answer.
