# Q17: in VALUES and tuples a double became a decimal

**How it showed.** 1e-20 beside 0.5 was 0, and `(id, amount) IN ((2, 70.07))` found nothing.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only operands and unions were given one type by our rules. DataFusion's make a DECIMAL(30, 15) of a double.

**Fix.** Tuples are unified field by field. The cells of VALUES are labelled as they are parsed, so that DataFusion's casts can be
taken off them, and each column is then typed like the branches of a CASE.

**Test.** `test_Q17` in `tests/defects/test_sql.py`, and `test_values_have_the_types_of_their_columns_or_of_all_their_cells` in
`test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it,
mixed doubles with decimals in VALUES, tuples, CASE, UNION and USING. All were DuckDB's.
