# JS11: `DELETE .. USING`, `UPDATE .. FROM` and `MERGE` listed every pair of a hot key

**Found by.** A model tester of the limits, on one host.

**How it showed.** Where 5,000 rows each matched 10 million, the `DELETE` filled the spill or failed for memory. The other two went through all the pairs before they failed with `matched_twice`.

**Cause.** Each was planned as a join whose every row went to the coordinator.

**Fix.** A `DELETE` is put as an `EXISTS`, one for each group of tables that its condition joins to each other. The join is still planned, since it gives the errors, and is run if the subquery is refused.
The other two ask for one more row than their table has, or than all their tables have if they insert. That many nearly always show a row that is matched twice. If they do not, the query is run again with 32 times the room.

`SELECT DISTINCT` over the join would have needed no groups. It had not ended after 6 s on 8 billion pairs, where the `EXISTS` took 0.2 s.

**Test.** `test_JS11_*` in tests/defects/test_limits.py and test_long_writers.py. That file also compares 23 shapes of `DELETE .. USING` with DuckDB.

**Cost.** A `DELETE .. USING` is planned twice. A `MERGE` that inserts over a million rows, and more than its tables have, runs its query twice.

**Left.** A `MERGE` whose every `WHEN MATCHED` has a condition, and that has a `WHEN NOT MATCHED` too, is an outer join, and tries the pairs that no clause takes. It holds none of them.
A union of an inner join and an anti-join would mend that, but reads both tables twice in a very usual statement, and a source that picks among equals could differ between the two.
