# A bare NUMERIC of a stored text lost places, and one that is a key could not be rounded

**How it showed.** `ROUND(s::NUMERIC, 5)` of a column with `'0.123456789'` is 0.123, as in DuckDB and at `490106c`, where PostgreSQL's clients expect five places. A parameter that is a text is cut too.
`SELECT ROUND(d::NUMERIC, 4) .. GROUP BY d::NUMERIC` is refused, as if `d` were not in the GROUP BY. It ran at `490106c`.

**Found by.** A tester of [the change that judges such an operand by its type](a-bare-numeric-has-three-places.md). Before it, both were refused for their places.

**Cause.** Only floats and decimals are judged by their type. The operand is labelled for that under the ROUND, and not in the GROUP BY, so the two no longer match.

**Fix.** A text that is not in quotes is refused there as a float is. The label is around the whole ROUND, and reaches the operand only once the keys have been matched.

**Test.** `test_a_stored_text_that_is_cast_*` and `test_a_key_that_is_a_bare_numeric_*` in `tests/defects/test_drivers.py`.

**Cost.** A column of texts is refused there even if none has over three places. A key keeps just the places that it was grouped by.

**Who tried to break it.** A tester who did not write it grouped and ordered by such roundings and divisions, and had DuckDB's answers. A division by a stored text of whole
numbers is refused, as the cost says.
