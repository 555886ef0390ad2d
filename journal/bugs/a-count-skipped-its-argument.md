# COUNT did not compute an argument that is never NULL

**Problem.** `COUNT(miles % stops)` became `COUNT(*)` when neither column had a NULL, and so counted rows on which DuckDB and the exact-only path fail. So did a failing cast, and an overflow.

**Options.** Taking whatever may fail for nullable would have cost every `AVG` of such a value a second evaluation, and a further measure.

**Choice.** A count computes its argument if a factor of it may fail, unless a sum of the same query already does.
