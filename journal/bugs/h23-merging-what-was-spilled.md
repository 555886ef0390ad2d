# H23: an aggregate failed for want of 4 MB

**How it showed.** A ROLLUP of two million rows under a RANK failed with `out_of_memory`, with its workers half empty. So did `ORDER BY .. LIMIT 5 OFFSET 1900000`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** An aggregate cannot spill while it merges what it has spilled. It then holds blocks of 2 MiB for each key of text, which was more than the 8 MiB
that an operator was sure of. A sort under a LIMIT keeps all of its first rows in memory.

**Fix.** An aggregate that merges is sure of 32 MiB. The attempt that follows a want of memory has batches a quarter the size, and sorts that can spill.

**Test.** `test_H23`, and the OFFSET in `tests/defects/test_runaways.py`.

**Cost.** An attempt may hold up to 96 MiB more for each aggregate. The node's own limit still holds.

**Who tried to break it.** A second engineer, who did not write it, tried the OFFSET on smaller workers, and [it still failed](a-large-offset-on-workers.md).

**Later.** It and H29 failed in a run of all the known defects, 15 at a time. As those cases were first written, every cluster of their file is held to the same two cores, whichever runner starts it, and both judge time.
At the same engine, both passed on two cores that no other case had. This query took 21 to 37 s of its 80, and also ended exact on nodes of 900 and 700 MiB. So crowding is the likely cause, and not a proven one.
