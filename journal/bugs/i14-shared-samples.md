# I14, P08: queries shared their samples

**How it showed.** Under shared reads, which switched themselves on, some groups' intervals missed in 200 repeats of 200.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Queries of the same half minute read the same sixteenth of each partition first, so a repeat was no new sample.

**Fix.** The common order is gone, with its panel and its circular scan. Drawing the zones by each query's own seed would have been independent, but would
share nothing either, and pairs within a zone misjudge the variance on fixed data by some 9%. So there are no zones in a sample at all.
`--share-reads` now only says whether a partition's tasks stay with one holder.

**Test.** `test_I14_*` in `tests/defects/test_intervals.py`, and `test_P08_*` in `test_promises.py`. In `focus.rs`, the test that resumes queries under shared reads
relied on a scan's taking a zone at a time for an update in mid-course. It now asks for `max_step`, and checks the same things.

**Cost.** Where data does not fit in memory, each query reads its own sample from the disks, in smaller requests, and runs to exact no longer share a scan.
This was not measured again. [The target there was missed](../checks/beyond-memory.md) with the sharing too. Where data fits, nothing changes.

**Who tried to break it.** A second engineer, who did not write it, asked a plain and a nested query 100 times each with no seed, three
at a time, with reads shared. All samples differed, 96% of intervals held, and no group missed over 12 times.
