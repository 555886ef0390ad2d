# H21: a large answer on a full disk never ended

**How it showed.** On a coordinator with a full disk, a query with an answer of over 16 MiB was run again four times a second for ever.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A failed write counted as a passing fault, which an exact-only query never gives up on.

**Fix.** A full disk is `too_large_to_spill`, whether the write is ours or DataFusion's. As before, the coordinator tries alone once, in case only a worker's disk is full.

**Test.** `test_H21`, which now asks for that code.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, filled the disks of the coordinator and of one worker. A deep OFFSET, a CTE that is used twice, a large answer over the PostgreSQL wire and an export each ended with `too_large_to_spill`, and three smaller queries were right.
