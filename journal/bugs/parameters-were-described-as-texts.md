# Sound requests of drivers were refused, or misread

**Found by.** Model testers of the clients (CA09, CA27 to CA32, CA35, CA36, CA44, CB02, CB03, CB15, CB19, CB22). W70 was known.

| How it showed | Fix |
|---|---|
| Every parameter with no stated type was described as a text, so asyncpg could pass no number (CA30). | The statement is planned with its parameters in place, and each takes its neighbour's type (`sql/parameters.rs`). A change is put as a query that compares each value with its column. Beside an integer a `numeric` is asked for, since drivers would cut 1.5 down. |
| A format, a unit, a frame's offset or an interval's count was refused in the parentheses and casts of a parameter, and so were `ANY($1::INT[])` and an empty list outside a filter (CA44, W70). | They are bared before planning (`sql/literals.rs`). |
| JDBC's fifth run of a statement failed, since it was described with NULL for each value (CB02). | It is described with the values of the Bind that follows. |
| Its later runs had decimals of another scale than it was told (CB03). | With parameters, no scale is told. |
| A decimal's sign and point counted as digits, so its neighbour was rounded (CB15). | They do not. |
| `CLOSE ALL` closed nothing (CA27). `SHOW` knew neither an admin's time limit nor `application_name` (CA28, CA29). | It closes all, and both are shown. |
| An aggregate of an empty catalog had no row, unless it was a bare count (CA35). | Each aggregate is replaced by its value for no rows. |
| A thousand parameters after `IN` were over the limit on words (CB19). | Each counts as one value. |
| Over Flight SQL, a time of day or a span was cast to Arrow's name for its type (CA32). | Each type is written as one that SQL has. |
| JDBC's `{fn right('Oslo', 6)}` was `o` (CB22). | The start of that one spelling is at least 1. DuckDB would count it from the end. |
| A query of files failed in `export`, and with `IN $1` (CA36, CA09). | The files are found and loaded in both. |
| `ballpark.ibis` could create no table (CA31). | Its dialect has PostgreSQL's types. |

A second model tester found that a list with two casts took only one, that `NUMERIC[]` rounded (EC05), that `day - $1` asked for a date (EC06), and that a uint64 was no integer (EC09). The first two are refused, the third is a text, and the last a `HUGEINT`.

**What is left.** That tester had asyncpg. With it, a parameter in arithmetic or in a call needs a cast, since the columns are described with a bare NULL. A list must be of texts.

**Tests.** `tests/defects/test_result_types.py`, and `test_a_parameter_may_stand_*` in `test_remnants.py`. asyncpg itself is not installed for the tests, which send its messages through libpq.

**Cost.** One more planning, with no optimiser, when a statement with untyped parameters is described, and at each `setTimestamp` of JDBC outside UTC.

## The same, in the growth work

It mended this too. [The merge](../one-engine.md) kept the fix above.

asyncpg encodes a value by its parameter's type, so it could pass no number and no date. Flight SQL's prepared statements had no schemas.

The statement is planned once with its parameters in place, and DataFusion gives each the type of its neighbour (`sql/parameters.rs`). An `INSERT`, `UPDATE` or `DELETE` is put as a query that compares each value with its column.

A binary value is cast to the type that was asked for. A text is not, since `'1.5'` would be rounded to its neighbour's integer. The first version left binary values untyped too, and `id + $1` then failed.

asyncpg cuts a float down when it is asked for an integer, so `SET rate = 2 * $1` with 1.25 stored 2. It does that to PostgreSQL too. A parameter that is an integer only by its neighbour is asked for as a numeric, and becomes that integer if it is whole. Asking for a double would have rounded ids past 2^53.

**Tests.** `tests/clients/test_parameters.py`.
