# CH05: tuples with NULLs were ordered wrongly

**Found by.** A model tester of the clients. Only the title above was left of its report, so the cases were found again by comparing 48 queries with DuckDB.

**How it showed.** `ORDER BY (a, b) DESC` put NULL fields last, and `NULLS FIRST` put them first, where DuckDB takes a NULL field for greater than every value. `MIN` and `MAX` of tuples
passed over NULL fields, and so gave a tuple that was neither. `p < q` of two tuples from a subquery, `GREATEST`, `LEAST` and `> ALL` took a NULL for the least.

**Cause.** Only `<` between two tuples that are written out had the rule, in the parser's rewrites. All else used Arrow's orders, of which there are three.

**Fix** (`sql/dialect/tuples.rs`). Once types are settled, whatever orders a tuple is given Arrow's row encoding of it with NULLs last, which orders as bytes. `MIN` and `MAX` become `first_value` in that order.
`GREATEST`, `LEAST`, `ALL`, `ANY` and a window's `MIN` and `MAX` are refused. To keep them would take a function that decodes the bytes, and nobody has asked for them.

**Test.** tests/defects/test_tuples.py.

**Cost.** One more walk over each plan.
