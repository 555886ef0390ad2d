# RH01: a stored time kept its trailing zeros as a text

**Found by.** A model tester of the core.

**How it showed.** `CAST(opens AS VARCHAR)` gave `09:30:00.500`, and the same cast of a constant `09:30:00.5`, as DuckDB does. So comparing the two found no row.

**Cause.** A time is stored as a text with 3, 6 or 9 places, and that was let through where a text was wanted.

**Fix.** A cast to a text, `||`, `concat` and `concat_ws` write it as any other time (`dialect/logical_types.rs`). What is stored is unchanged.

**Test.** `test_RH01_*` in tests/defects/test_logical_types.py.

**Cost.** Such a cast copies its texts, where it did nothing.
