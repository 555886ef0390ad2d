# D22: `undo` was refused after another load's row was corrected

**How it showed.** Four small loads were compacted, and a row of the first was deleted. The fourth then could not be undone. Nor could the first of two replacements, once the second had been undone.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** An undo could only unwind merges whose segments were untouched.

**Fix.** A correction's entry keeps what it does to rows. Where unwinding fails, the undo takes the table from before the load, adds the later loads' own segments, and makes each later correction again. It is refused if one of them matches a row of the load. The same brings back replaced rows after other rows were corrected. Loads that were undone, and renamings, no longer count as corrections.

It still refuses where a correction in the way cannot be made again: an UPDATE to a random value, a statement of over 1 MiB, or the undoing of a load that is no longer in history.

**Test.** `test_D22_*` in `tests/defects`.

**Cost.** Such an undo costs what those corrections did, and the table's later compactions are made again. [The catalog's format](d04-undo-forgets-files.md) changed.

**Who tried to break it.** A second engineer, who did not write it, checked random loads, replacements, corrections and undos against DuckDB, with shard keys, time columns, projections, a growth and killed workers. That found [lost rows](undoing-the-older-replacement-first.md) and [a missed correction](undo-misses-a-correction-of-no-rows.md). With those mended, it found no difference.
