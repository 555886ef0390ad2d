# K02: a number that was shown while the witnesses were away was used again

**How it showed.** With the witnesses down, a query showed snapshot 18. The catalog was lost and made again from the mirrors, and 18 came to name other rows.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [A query goes ahead](k02-a-number-used-twice.md) if the witnesses cannot take its snapshot, and then only the catalog knew of the number.

**Fix.** Before such a number is shown, every coordinator and worker in reach is asked to note it (`cluster/witness/marks`). A coordinator that hears of a
number beyond its log commits empty entries until the log is past it, and answers nothing meanwhile. Those who noted it may be lost too, so a catalog
that has had to catch up from a mirror also skips 64 numbers.

Reading the last witnessed snapshot instead was set aside. A coordinator that reaches one host cannot know that no other has acknowledged a later one,
so it would have to wait with every row in reach, or risk an answer that lacks a load.

What is left takes the loss of the catalog and of every node that was in reach, and either more than 64 unwitnessed changes or a catalog that comes back no
older than the mirrors. No disk then has the number. Its token is still refused ([R01](r01-a-token-over-other-rows.md)), and no answer is wrong.

**Test.** `test_a_snapshot_that_was_shown_*` in tests/defects/test_catalog.py, for four kinds of loss.

**Cost.** The first queries of a snapshot that the witnesses have not taken wait up to 200 ms more. Catching up takes 64 more commits.

**Who tried to break it.** A tester who did not write it killed, paused and stopped nodes at random under writes and reads through two coordinators, on both
catalogs, and emptied or rolled back the catalog, with a worker down or the coordinators' folders gone. In 2,267 answers no snapshot's number named two sets
of rows. The witnesses were never all down while a query ran.
