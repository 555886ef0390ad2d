# Known differences from DuckDB were marked exact

**Problem.** The manual listed a dozen forms that gave PostgreSQL's value. An exact answer must be DuckDB's, so a list was not enough.

**Choice.** Each either gives DuckDB's value or is refused.
- Functions of text, casts and JSON give DuckDB's. DataFusion's kernels still take every batch on which the two agree. Mending the arguments, as was done for `lower`, could not express `upper('ŉ')` or an empty separator, so the other batches are computed row by row.
- A form is refused where both readings are plausible and pick different rows. `NOT LIKE 'a\_%'` is the clearest: taking DuckDB's reading would have made an existing `DELETE` remove more, with no word.
- Ibis's `round` for PostgreSQL is such a form: one text means 0.12 to its writer and 0.13 in DuckDB. Refusing it [had been tried and undone](ibis-and-sqlalchemy-lost-places.md), since Ibis users then had no way to round. They have `ballpark.ibis`, which the refusal names.

**Left.** DuckDB's variance of nearly equal large floats depends on the order of its rows, so there is no one value to match. A `TIMESTAMPTZ` that has passed through a column is no longer known for one.

**Each that is left was weighed again (W19 to W21).** [The manual](../../docs/sql.md#differences-from-duckdb) gives the reason for each. [Two were bugs](a-frame-was-sorted-by-local-time.md). Of the others, `tests/defects/test_every_function.py` shows that
DuckDB's `\B` makes its own `regexp_replace` fail, that its variance differs between two orders of the same rows by more than exact answers may while ours is the true one, and that a number in quotes picks the rows that DuckDB picks without the quotes.
Rounding that number [was itself a bug](implicit-conversions.md). Two differences were new to the list: the order in which an interval's parts move an instant, and the hour at which added days end. Both follow PostgreSQL's rule.
