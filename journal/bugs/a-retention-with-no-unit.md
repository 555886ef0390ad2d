# A retention with no unit was taken for seconds

**How it showed.** `retention = '100000'` was accepted, and kept rows for little over a day.

**Found by.** A tester of the operator's tools.

**Cause.** A bare number was refused only because it is usually less than a day's seconds.

**Fix.** Every number needs its unit. One that is already stored keeps its meaning, and a restore spells it out.

**Test.** `test_a_retention_with_no_unit_*` in tests/defects/test_remnants.py.

**Cost.** That refusal. An earlier release's `restore` does not spell the unit out, and stopped at such a table. It [is refused from the start](an-earlier-command-drops-load-ids.md) for another reason.

**Who tried to break it.** A tester who did not write it restored such a retention from backups of both earlier releases, and that succeeded. But their own `restore`
sends the bare number, and stops at that table.
