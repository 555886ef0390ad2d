# Findings went by a column's name (FC03, FC04, FC05, FA09, FA17)

**How it showed.** After `RENAME COLUMN`, euros loaded beside dollars. A column that SQL had filled, or dropped and declared again, still counted as having no type. The advice on two currencies was itself refused.

**Found by.** A model tester of files.

**Cause.** A load recorded what it found under the column's name, and only a later load could settle it.

**Fix.** A finding has its column's place, which a renaming leaves alone. `DROP COLUMN` rewrites the places in the same commit, and no earlier load can be undone after it. Before a load is refused for a column with no type,
the command asks whether that has a value by now. A table of only texts that has had files, no row and no finding was made of a header by an earlier release, and has no types. `€` and `EUR` may share a file.
Rewriting the names at each renaming was the other way, but an undo would then bring back old ones.

**Test.** Those with these ids in tests/defects/test_later_loads.py.

**Cost.** A few bytes for each finding, and one query before such a refusal.

**What is left.** Earlier releases stored `$5` and `5` as the same bytes, and a text column that was empty beside others just as a declared one. Nothing that they left tells which it was, and to doubt all such columns would refuse ordinary loads.
