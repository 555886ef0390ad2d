# Drivers lost places in a bare NUMERIC

**How it showed.** In Ibis, `x.round(5)` gave 0.123 for 0.123456789, and `log2` was off in its third digit. JDBC's simple mode stored 1.234567 as 1.235.

**Found by.** A tester of the clients.

**Cause.** They write a NUMERIC with no precision, which in PostgreSQL loses nothing. Here it is DuckDB's, with three places.

**Fix.** The same SQL must have DuckDB's number through every client, so the type stays. The forms in which those drivers would lose places are refused. Rounding
to two places or fewer rounds to three first, and [is refused only as Ibis spells it](ibis-and-sqlalchemy-lost-places.md).

**Test.** `test_what_drivers_cast_to_a_bare_numeric_is_not_cut_to_three_places` in `tests/defects/test_drivers.py`.

**Cost.** Ibis cannot round to over three places, or take `log2`, a logarithm to a base or the remainder of floats.

**Who tried to break it.** A second tester ran 37 expressions of Ibis before and after. The refusal also stops some that lost no place (`%` of a decimal, `log2`
of an integer), and a stored view with `ROUND(d::NUMERIC, 4)` could not be read after an upgrade. A parameter cast to a bare NUMERIC still has three places.

After that attempt: that it refused integers and short decimals, which lose nothing, and stored views. The operand is now judged by its type, and a view keeps the meaning that it had.
A third tester ran some 60 such expressions. None differed from DuckDB, but [a stored text is cut to three places again, and a key of a grouping cannot be rounded](bare-numerics-of-texts-and-keys.md).
