# A name that was in doubt was taken for another

**How it showed.** In `EXISTS (SELECT 1 FROM a NATURAL JOIN b WHERE id = emp.boss)`, `id` was the outer row's. So it was where a file's header had `ID`, and a NATURAL JOIN with that file listed all pairs.
A subquery's `OVER w` had the outer query's window. And the embedded cluster called `'orders-new.csv'` `orders`, hiding another.

**Found by.** Testers of the exact answers and of the clients.

**Cause.** DataFusion takes an ambiguous name for an unknown one, and looks for that in the outer query. It writes out named windows from the outside in. A file's name was cut at its first sign.

**Fix.** The first two are refused, and say what to write. Windows are written out from the inside. A file gets no name by being cut, if another table of the statement has that.

**Test.** `test_a_name_that_is_in_doubt_*` and `test_a_subquery_has_its_own_named_windows` in `tests/defects/test_names.py`, and `test_a_file_hides_no_table_*` in `tests/clients/test_embedded.py`.

**Cost.** A plan does not show whether a name had its table. So a right one is refused too, if the same name stands bare in another subquery of the statement.

**Who tried to break it.** A tester who did not write it tried named windows and names in subqueries, and found no wrong answer that is new. The cost showed in three written
queries, and about once in 1,000 random ones with clashing names. Files were not tried.
