# An undo brought back rows that a DELETE with a subquery should have taken

**How it showed.** A load replaced some rows, `DELETE .. WHERE id IN (SELECT ..)` found none of them, and the load was undone. They came back. So it was for `MERGE`, an `UPDATE` of a key, and a load that deletes keys.
A `MERGE` that had inserted such a row left it there twice. The same happened if the undo landed while the statement's query ran.

**Found by.** Reading which writers had been given [the earlier fix](undo-misses-a-correction-of-no-rows.md) of this. Only corrections by a condition had.

**Cause.** These writers cannot be made again, and told the catalog so only if they had deleted a row. And they checked at their commit only that their own rows were still there.

**Fix.** While a replacement can be undone, they are recorded even if they delete nothing, and that undo is then refused. One that an undo overtakes runs again.
Making them again in a replay would take their sources as those were, which history may no longer have.

**Cost.** Such an undo is refused even if none of its rows would have matched.

**Test.** `test_no_undo_brings_back_*` and `test_a_join_that_overlaps_an_undo_*` in `tests/defects/test_corrections_in_company.py`.
