# Q03: an INSERT of several rows changed its values

**How it showed.** '01234' was stored as '1234', '2.5555' as 2.6 and 2.5e-16 as 0, if other rows stood beside them.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** VALUES found one type for all the rows, and only that was cast to the column.

**Fix.** Each cell is cast to its column inside VALUES.

**Test.** `test_Q03` in `tests/defects/test_sql.py`, and `test_values_have_the_types_of_their_columns_or_of_all_their_cells` in
`test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, inserted mixed cells into columns of seven types, also under a LIMIT, a UNION and
a SELECT. Only the last lost anything: [a text before a number](texts-in-values.md).
