# KI04: an undo after an upgrade lost a change that was passed over

**Found by.** A model tester of the operator's tools.

**How it showed.** Under the last release, a load gave a key the version 99 by mistake, and a later load's version 2 was acknowledged and passed over. After the upgrade, `ballpark undo` of the mistake succeeded, and the key had version 1.

**Promise.** An undo is refused once a later upsert has passed over a change because of its rows (docs/versions.md). Neither the changelog nor the limits except an earlier release's loads.

**Cause.** The undo goes by the records of crates/write/src/amend/passed_over.rs, and takes an entry of format 18, which has none, for one that passed over nothing.

**Fix.** An earlier format's write to a keyed table counts as one that may have passed over any change.

**Cost.** A load that such a write followed cannot be undone after the upgrade. The refusal names `RESTORE`.

**Test.** `KI04` in tests/defects/test_operators_again.py. It opens a folder that 9b80bfc7 wrote. Its control makes the same loads on this release.
