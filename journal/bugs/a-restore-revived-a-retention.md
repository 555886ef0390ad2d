# A `RESTORE` across a replacement brought back the old retention

**How it showed.** A mistaken retention of 7 days ran, the table was replaced and given 7 years, and was then restored. The reply named the 7 years, and the 7 days deleted 173 of its 181 rows.

**Found by.** Four model testers, each alone (JW16, JO20, JP05, JK06).

**Cause.** A replaced table counts as dropped, and a restore preferred what a dropped table last had. The reply went by the present table.

**Fix.** The retention and the owner are those that the name has, or last had. One function gives them to the entry and to the reply. See [the parts of a table](../the-parts-of-a-table.md).

**Test.** `JW16`, `JO20`, `JP05` and `JK06` in tests/defects, and the model in test_table_state.py.

**Cost.** None. An entry of format 18 is still replayed by its old rule.
