# H24: a third table dropped a hot key in a way that no statistic showed

**How it showed.** Two tables shared a hot key, and a third dropped all of its 2 × 10¹⁰ pairs. There was no end in 20 s, with estimates or without.

**Found by.** An engineer who tried to break [the first fix](h24-a-hot-key-before-a-third-table.md).

**Cause.** The third table came first only if its statistics showed that it drops most rows.

**Fix.** Each segment's rows and distinct values bound how hot a key can be (`Repeats`). If one key could make a billion pairs, both planners take no chance: a table of up to 8 million rows that hangs on a unique
column of one side is joined to that side first.

**Test.** `test_a_hot_key_is_not_listed_before_a_third_table_drops_it_unforeseen` in `tests/defects/test_runaways.py`.

**Cost.** Some joins of three tables have another order. A key in under a twentieth of each segment's rows is within the error of the counts, and is not seen.

**Who tried to break it.** A second engineer, who did not write it, tried a hot key that is a text, and another order of the tables. Those held. The same table in a subquery [did not](h24-a-hot-key-dropped-by-a-subquery.md).
