# J08: workers cut different slices after a growth

**How it showed.** After a growth, a join through an index lookup counted 1,803,299 rows for 1,820,838, marked exact.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Which keys of such a lookup are heavy depends on the number of partitions, which was not in its key. A warm worker and a cold one then gave rows
other sizes, and so cut one partition in two ways.

**Fix.** The number is in the key. Two more keys lacked something. An index with a fold was kept by edition, though its rows depend on which lay together,
and is now kept by its segments. A partition's design did not say whether each lookup that it probes is of outliers. Behind those stands [the guard](../replies-say-what-they-rest-on.md).

**Test.** `test_J08_*` in `tests/defects/test_joins.py`.

**Cost.** A cached lookup with a fold is built again after a compaction.

**Who tried to break it.** A second engineer, who did not write it, checked joins of five shapes against DuckDB across renames, swapped columns, a table made anew, corrections and two growths, resuming each on another coordinator with a worker killed. All 135 answers were right.
