# H12: patterns from a column took gigabytes

**How it showed.** A regular expression that differs from row to row took a worker of 512 MiB past 2.5 GB.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion keeps every pattern that it has compiled until the end of the batch.

**Fix.** The rows are sorted by pattern, and the function is called for four patterns at a time. Those of a LIKE are sorted too, since it compiles one anew whenever it changes.

**Test.** `test_H12`, and the answers in `tests/defects/test_runaways.py`.

**Cost.** A sort of each batch, where the pattern is not a constant.

**Who tried to break it.** A second engineer, who did not write it, gave a pattern for each row to `regexp_replace`, `regexp_count`, `regexp_instr`, `~*` and ILIKE, for 4 s each. No worker passed 150 MiB.
