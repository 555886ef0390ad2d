# KA13: random values were drawn twice

**Found by.** A model tester of the core, beside KA12.

**How it showed.** `SELECT random() AS r .. HAVING r < 0.5` gave rows with `r` over 0.5, and so did `QUALIFY`. A window that was ordered by `r` went by other numbers. `width_bucket` of a random value gave the buckets -3 and 14 of five. `arg_max` of a value that is NULL at random gave NULL.

**Promise.** An exact answer is one that a single machine could give. DuckDB refuses such an alias.

**Cause.** The planner writes an alias out in `HAVING`, `QUALIFY` and windows, where only the select list and `WHERE` refuse a random one. `sql/shorthand` copies the arguments of `width_bucket` and `arg_max` before `sql/ahead` can compute them once.

**Test.** tests/defects/test_read_twice.py, `KA13`.

**Open.**
