# Every parameter with no stated type was described as a text

asyncpg encodes a value by its parameter's type, so it could pass no number and no date. Flight SQL's prepared statements had no schemas.

The statement is planned once with its parameters in place, and DataFusion gives each the type of its neighbour (`sql/parameters.rs`). An `INSERT`, `UPDATE` or `DELETE` is put as a query that compares each value with its column.

A binary value is cast to the type that was asked for. A text is not, since `'1.5'` would be rounded to its neighbour's integer. The first version left binary values untyped too, and `id + $1` then failed.

asyncpg cuts a float down when it is asked for an integer, so `SET rate = 2 * $1` with 1.25 stored 2. It does that to PostgreSQL too. A parameter that is an integer only by its neighbour is asked for as a numeric, and becomes that integer if it is whole. Asking for a double would have rounded ids past 2^53.

**Tests.** `tests/clients/test_parameters.py`.
