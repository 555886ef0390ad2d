# Tests of the newest SQL and engine fixes

## QG01 (other; engine): dfd1b8d9 deleted all the tests of damaged spills

`tests/defects/test_spills.py` already existed. The commit wrote its new tests over it. Six tests (ten cases) are gone, and the diff puts them nowhere else:
a damaged spill of a shuffle, of a sort, of gathered rows, of a large answer, of a pipe's copy, and of the history. They guard B14 and B26.
Bring the old file back from the commit before, and give the new tests another file. The old file's `pytestmark = pytest.mark.apart` went too.

## QG02 (other; sql): a correlated subquery is refused if a table's alias is also a column's name

With columns `a` and `b`, `FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.k = a.k)` fails with "Cannot access field at argument 1". DuckDB answers.
The earlier program has it too. It touches B15. The likely cause: DataFusion takes the outer `a.k` for a field of the column `a`. Test: `test_QG02`.

## The tests that the fixes changed

These were read, and not run. Apart from QG01, they are about as strict as before. The cases of bytes, `16777216.25`, the known differences and W43 changed with the behaviour, and have successors.
The new tests AF06 to AF08, and the two new checks of a table with no key, are statistical. With 10 runs they allow three misses, so a true 95% interval fails about once in 1,000 each.
With 25 runs it is under twice in 10,000. The test of a commit's time limit gives two sessions 300 ms, but only a `SET` runs under it before the pause.

## What held

No wrong answer and no regression was found in a running program.

- About 70 queries with subqueries as values, extremes of intervals, tuples and FETCH equal DuckDB or are refused. Seven with frames over instants in New York equal it.
- About 110 joins and EXISTS, in queries that were made to start again with sorts and reductions, with NULLs, NaNs and both zeros.
  One differs, with `1 / z` in a correlated EXISTS. There DuckDB's own answer changes to Ballpark's when it is written as a join.
- Eight sets of windows that spill, six of thinned percentiles, NOT IN with NULLs or no rows, and texts of 64 KB.

## Not tried

Time limits and resumes (4b8e16f4), the coverage of picked rows, parameters from a driver, full disks, and faults during a spill.

## Leads

- A FLOAT column now refuses a longitude such as -122.419416 in an INSERT. That is documented, but common, and worked before.
- A join with a type that cannot be sorted may lose its estimates for nothing: `lower.rs` sets `may_be_swept` without the test of types in `Sweep::of_join`.
- Windows over 300,000 rows took 39 s in a query that had to spill, against 4.5 s in the earlier program with no spill. The machine was busy and the builds differ.
- `GROUP BY x IN (SELECT ..)` with the same expression, or its alias, in HAVING is refused as not grouped.
