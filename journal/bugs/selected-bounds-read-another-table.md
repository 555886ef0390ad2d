# A query of a subquery's bounds read the wrong table, and rounded an exact value

**How it showed.** It read a stored table in the place of a CTE of that name, if the name followed a comma or a parenthesis. With no `until`, 9007199254740993
came back as a double, with no notice.

**Found by.** A tester of the clients.

**Cause.** The subquery is run by itself, and was searched for the names of CTEs only after FROM and JOIN. Its estimated columns were always made doubles.

**Fix.** It is searched after commas and parentheses too, and such a query is refused. With no `until` only the bounds are doubles.

**Test.** `test_a_subquery_whose_bounds_are_selected_keeps_its_tables_and_its_digits` in `tests/defects/test_drivers.py`.

**Cost.** A column there that has the name of an earlier CTE may be refused too.

**Who tried to break it.** A second tester ran 13 such queries before and after. One that worked is now refused, since an earlier CTE has the name of a column
that the subquery sums. A sum of integers is a decimal there, so `//` keeps its fraction, as it did before.

After that attempt: that a selected column with the name of a CTE was refused. Only names after the FROM count now.
A third tester hid a CTE's name in three more ways, after a subquery, after a column called `select` and in a bare FROM. Each was refused.
