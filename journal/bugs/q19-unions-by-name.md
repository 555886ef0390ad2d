# Q19: unions BY NAME were chained with the wrong ones

**How it showed.** `0.125 UNION ALL BY NAME 1 UNION ALL 'x'` had the text `1`, where DuckDB has `1.000`. With `BY NAME` on both unions it was the other way round. Floats and sums differed likewise.

**Found by.** A tester of [the fix before](q19-chains-of-unions.md). The second form, by the author of this one.

**Cause.** In DuckDB, unions are one chain only if they agree in `BY NAME`. Ours took one by name into a chain by position, and never into one by name, since DataFusion puts a projection around each branch.

**Fix.** Those projections tell which unions are by name, and only like ones are gathered (`branches_of` in `sql/unions.rs`).

**Test.** `test_unions_by_name_are_a_chain_only_with_each_other` in `tests/defects/test_types.py`.

**Cost.** It relies on those projections sharing the union's schema. The test fails if a later DataFusion makes them otherwise.

**Who tried to break it.** A second engineer, who did not write it, compared 900 random unions with DuckDB, by name and by position, in parentheses, CTEs and subqueries,
with columns that some branches lack. The 515 that both answered agreed. Another 321 were refused, and each of the 24 that were looked at mixed a BOOLEAN with another
type.
