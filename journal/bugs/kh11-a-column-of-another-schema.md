# KH11: a column that named another schema was given to the table of `public`

**Found by.** A model tester of the clients and connectors.

**How it showed.** `DELETE FROM orders WHERE staging.orders.id = 1` deleted from `public.orders`. With the schemas exchanged it is refused. `SELECT public.o.id FROM r o` is answered too.

**Promise.** A column with its schema is of that stored table, or is refused, as the fixes of KB17 and KF08 have it.

**Cause.** crates/sql/src/shadowed.rs refuses a column only at the second item of its table's name. One that passes a single namesake, and never finds its own table, goes to that namesake.

**Fix.** A column is refused if the nearest table of its name is of another schema.

**Test.** `KH11` in tests/defects/test_cut_clients.py.
