# An estimate failed on the key of a group that the answer lacks

**How it showed.** `SELECT code::INT, COUNT(*) .. GROUP BY code HAVING COUNT(*) > 100` failed on some seeds, by the 60 rows of `'n/a'`.

**Found by.** A tester of the exact answers.

**Cause.** That group passed `HAVING` by its estimate, and an error in an expression of keys alone was never forgiven.

**Fix.** Under a `HAVING` of aggregates, such a round shows no rows, and so is not usable (`Finish::estimate`). To leave out only that group would let a query stop without it, though it belongs in the answer.

**Test.** `test_a_key_fails_a_query_*` in `tests/defects/test_functions.py`.

**Cost.** There are no estimates while such a group passes. If it passes in the end, the error comes only then.

**Who tried to break it.** A tester who did not write it ran 36 queries whose key fails by a cast, a division or an overflow, with `LIMIT`, `until` and `largest`. Each gave all its rows, or failed if that group passed in the end.
