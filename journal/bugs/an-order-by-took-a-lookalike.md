# An ORDER BY sorted by a key that looked like it

**How it showed.** `GROUP BY i, j, j * (i - 4) ORDER BY j * i - 4` sorted by the third key, and a `LIMIT` kept the wrong rows. In `ORDER BY abs(max(t.x) - (SELECT max(t.x) FROM t))`,
the subquery was taken for the group's own aggregate.

**Found by.** A tester of the exact answers.

**Cause.** DataFusion looks each part of an ORDER BY up among the selected columns by its name. That has no parentheses, and a subquery's is that of its column.

**Fix.** A selected column that has such a lookalike is labelled, which changes its name (`sql/lookalikes.rs`).

**Test.** `test_an_order_by_is_not_taken_for_*` in `tests/defects/test_names.py`.

**Cost.** If that key is grouped by its place or alias, and written out again elsewhere, the query is refused. So is the second above, unless its aggregate has an alias.

**Who tried to break it.** A second engineer, who did not write it, compared some 60 such orders with DuckDB and with the build before. None had become wrong or refused. One was wrong
in both: `ORDER BY (y * g - 3)::BIGINT` beside the key `CAST(y * (g - 3) AS BIGINT)`.

After that: casts are left out of the comparison. `test_a_cast_does_not_hide_*` shows it.

A second engineer, who did not write it, compared 15 orders with casts in the key, in the order or in both, under `DISTINCT` and `ROLLUP` too. None was wrong, and none had become refused.
