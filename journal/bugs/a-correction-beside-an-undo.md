# A DELETE that overlapped an undo missed the rows that came back

**How it showed.** It said `deleted 0 rows`, and a row that the undo of a replacement brought back stayed. Either order of the two removes it.

**Found by.** A tester of the operator's tools.

**Cause.** A correction of no rows is recorded only if an undo may bring some back. That was asked after the rows had been examined, by when the undo had landed.

**Fix.** It is asked of the version that is examined. The commit then meets the undo, and is tried again.

**Test.** `test_a_correction_that_overlaps_an_undo_*` in tests/defects/test_writes.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it reran the finder's case, and raced some 490 corrections with 280 loads and 63 undos under
random faults, on both catalogs. No correction was missed, and no row lost or doubled.

**Later.** By a model tester's reading of the code, a load could leave the history while its undo was under way, and a DELETE of no rows was then not recorded. The catalog now refuses an undo whose load has left the history
by the time of its commit. `an_undo_is_refused_*` in crates/catalog/src/tests/commits.rs shows it.
