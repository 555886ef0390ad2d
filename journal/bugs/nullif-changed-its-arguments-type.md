# NULLIF changed the type of its first argument

**How it showed.** `20 // NULLIF(i, 0.0)` was 2.857 and not 2, and `NULLIF(big, 0e0)` lost a BIGINT's last digits.

**Found by.** A tester who compared functions with DuckDB's.

**Cause.** It gave the type in which it compares.

**Fix.** Where that has more places or fewer digits, a zero takes the first argument's type, and with any other value the call becomes a `CASE` (`plan/dialect/adapt.rs`).

**Test.** `test_nullif_gives_*` in `tests/defects/test_functions.py`.

**Cost.** Such a `CASE` computes the first argument twice. So if that calls `random()`, or has over 1,000 parts, the query is refused until one of the two is cast.

**Who tried to break it.** A second engineer, who did not write it, compared some 35 queries with DuckDB and the build before: in keys, rollups, joins, windows, correlated subqueries and a recursion. None was wrong. Nine nested calls, and a random
first argument, were right before and are now refused, as the cost says.

After that: such a value is compared in a type that holds both, and cast back (`holding_both`). `test_nullif_of_a_finer_type_*` shows it.
A tester who did not write it compared 83 pairs of a random value and another argument with DuckDB. None was wrong or newly refused.

**What is left.** It is still refused where the way back might change it: a `BIGINT` or a decimal beside a float, an integer beside a `FLOAT`, or over 38 digits in all. One case of `test_a_query_that_was_right_before_*` in `tests/defects/test_remnants.py` is expected to fail.
