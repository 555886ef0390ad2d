# A text in VALUES was refused beside a date, and lost its zero beside a number

**How it showed.** `VALUES (DATE '2026-01-01'), ('2026-01-02')` was refused. `INSERT .. SELECT * FROM (VALUES ('01234'), (90210))` stored '1234'.

**Found by.** The engineer who tried to break [Q03](q03-insert-of-several-rows.md).

**Cause.** DataFusion types VALUES before any cell is adapted, and knows no type for a text and a date. And a text always took the type of its neighbours, where in
DuckDB one that comes first does not.

**Fix.** A text or a parameter beside cells that have a type has none until it is adapted. A column that begins with a text and has a number is refused, as by DuckDB.

**Test.** `test_a_bare_text_in_values_takes_the_type_of_a_date_beside_it` and `test_no_text_in_values_is_taken_for_a_later_number` in `tests/defects/test_types.py`.

**Cost.** That refusal.

**Who tried to break it.** A third engineer, who did not write it, tried twenty more lists, in queries and INSERTs. [A text before a date lost its
time](more-texts-lost-part-of-a-time.md).
