# A `RESTORE` across a replacement brought back the old retention

**How it showed.** A mistaken retention of 7 days ran, the table was replaced and given 7 years, and was then restored. The reply named the 7 years, and the 7 days deleted 173 of its 181 rows.

**Found by.** Four model testers, each alone (JW16, JO20, JP05, JK06).

**Cause.** A replaced table counts as dropped, and a restore preferred what a dropped table last had. The reply went by the present table.

**Fix.** The retention and the owner are those that the name has. One function gives them to the entry and to the reply. See [the parts of a table](../the-parts-of-a-table.md).

The first fix gave a free name the retention of the table that was last dropped under it. A model tester of the fixes showed that this may be an unrelated table's (KD01), and the model had the same mistake. A dropped table now has its own retention or none.

**Test.** `JW16`, `JO20`, `JP05` and `JK06` in tests/defects, and the model in test_table_state.py.

**Cost.** None. An entry of format 18 is still replayed by its old rule.
