# KI14: a `RESTORE` to a version of the last release forgot deleted keys and load ids

**Found by.** A model tester of the operator's tools.

**How it showed.** Under the last release, a load deleted a key that had no row, and another table's load was undone. After the upgrade, both tables were restored to a version from after the deletion and before the undo. An older change then brought the deleted key in. The undone load, whose rows were back, counted twice when it was sent again. The second takes a checkpoint before the upgrade, which comes after 15 minutes.

**Promise.** A `RESTORE` has the version's deleted keys, and uses the id of an undone load again (docs/versions.md). The changelog lists both as fixed. Neither it nor the limits except the versions from before an upgrade, which last for a day.

**Cause.** In format 18 a change of deleted keys alone made no version of their table, and `tombstones_of` in crates/catalog/src/past/revert.rs goes by when the table's version was made, and not by the number that was asked for. That format's checkpoints also seem to keep no receipt of an undone load.

**Fix.** A `RESTORE` takes the deleted keys of the moment that was asked for.

**Open.** The id of a load that the last release undid. Its checkpoint has no record of it, so nothing can bring it back. That lasts while its versions are kept, a day by default.

**Test.** `KI14` in tests/defects/test_operators_again.py. It opens a folder that 9b80bfc7 wrote. Its controls make the same changes on this release.
