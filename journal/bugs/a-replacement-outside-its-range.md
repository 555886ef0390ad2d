# A replacement doubled the rows outside its range

**Problem.** A file for March that began a day early, loaded with `--replace-where` for March, left that day in the table twice.

**Options.** Dropping the stray rows loses data unasked. Checking them as the files are read would have to be done by the
command and by the workers, and a caller of `/publish` would go unchecked. So the coordinator counts the staged rows that the
condition matches, by the first step of a DELETE, and refuses unless that is all of them. The condition then means exactly
what it does in the deletion, and a range of time is usually settled by the segments' statistics. The price is that the refusal
comes only after the files have been read.

Deleting some rows and adding others in one step is a sound thing to want, so `--allow-outside-range` asks for it.

**Test.** `test_N01_N10_` in `tests/defects/test_conversions.py`.
