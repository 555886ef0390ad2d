# RH02: steady loads with rows before and after today kept a retention from running

**Found by.** A model tester of the core.

**How it showed.** Three clients kept inserting a row of yesterday with one of tomorrow. No row of the table expired while they did.

**Cause.** An expiry that a load has overtaken is tried again only if the table's newest day still holds. That was judged by the list of segments that span today, which each such load changed.

**Fix.** It also holds if the table has had nothing but plain loads since the pass began (`Pass::holds_for`). Only a correction, a replacement or an undo can take a day away.

**Test.** `test_RH02_*` in tests/defects/test_retention.py.

**Cost.** Such an expiry now holds up the loads for a moment once they have overtaken it four times, as any correction does.
