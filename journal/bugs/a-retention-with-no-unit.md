# A retention with no unit was taken for seconds

**How it showed.** `retention = '100000'` was accepted, and kept rows for little over a day.

**Found by.** A tester of the operator's tools.

**Cause.** A bare number was refused only because it is usually less than a day's seconds.

**Fix.** Every number needs its unit. One that is already stored keeps its meaning, and a restore spells it out.

**Test.** `test_a_retention_with_no_unit_*` in tests/defects/test_remnants.py.

**Cost.** That refusal. An earlier release's `restore` does not spell it out, and stops at such a table, so the runbook says to give the unit before the backup.

**What is left.** That stop, which leaves out the later tables and all views. This release's `restore` brings the same backup back whole. No fix was tried: the server cannot tell that
statement from a user's. `test_an_earlier_releases_restore_*` in `tests/defects/test_remnants.py` is expected to fail. It takes the unit off on the way, and so needs no earlier release.

**Who tried to break it.** A tester who did not write it restored such a retention from backups of both earlier releases, and that succeeded. But their own `restore`
sends the bare number, and stops at that table.
