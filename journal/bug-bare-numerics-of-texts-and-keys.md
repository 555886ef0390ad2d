# A bare NUMERIC of a stored text loses places, and one that is a key cannot be rounded (open)

**How it showed.** `ROUND(s::NUMERIC, 5)` of a column with `'0.123456789'` is 0.123, as in DuckDB and at `490106c`, where PostgreSQL's clients expect five places. A parameter that is a text is cut too.
`SELECT ROUND(d::NUMERIC, 4) .. GROUP BY d::NUMERIC` is refused, as if `d` were not in the GROUP BY. It ran at `490106c`.

**Found by.** A tester of [the change that judges such an operand by its type](bug-a-bare-numeric-has-three-places.md). Before it, both were refused for their places.

**Cause.** Only floats and decimals are judged by their type. The operand is labelled for that under the ROUND, and not in the GROUP BY, so the two no longer match.

**What is left.** Both, for want of time.

**Test.** `test_a_stored_text_that_is_cast_*` and `test_a_key_that_is_a_bare_numeric_*` in `tests/defects/test_drivers.py` are expected to fail.
