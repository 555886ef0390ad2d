# A random value was copied, and drawn twice

KA12 and KA13. Found by a model tester of the core.

**How it showed.** A `MERGE` whose `WHEN` read a view that samples by `random()` overwrote 376 of 1,000 rows with NULLs. `random() AS r .. HAVING r < 0.5` gave rows with a greater `r`, and
`width_bucket(random(), ..)` buckets that do not exist.

**Cause.** Each is spelled out by copying an expression. The `MERGE` looked for `random()` only in its own text.

**Fix.** They are refused, with the advice to compute the value in a subquery. A `MERGE` goes by the plan of its conditions, with views written out. Any shorthand is refused if spelling it out
has added a draw.

**Test.** `KA12` and `KA13` in `tests/defects/test_read_twice.py`.

**Cost.** Two more plannings for a `MERGE` that has a condition.
