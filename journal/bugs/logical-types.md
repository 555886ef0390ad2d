# Times, UUIDs, lists and bare decimals forgot what they were

**Problem.** A load stored times of day, UUIDs and lists as plain texts. So `opens <= '12:30'` missed 12:30:00, a UUID in capitals
matched nothing, `len(tags)` counted characters, and JDBC's `setTime`, which sends `12:30:00+00` with no type, found no row.
Likewise a column declared `NUMERIC` became `DECIMAL(18, 3)`, and rounded what PostgreSQL's drivers expect to be kept.

**Options.**

- New stored types. They would be smaller and faster, but need a new segment format, and a case in each kernel that reads keys. Not built.
- Arrow's extension types. DataFusion passes a field's metadata on to computed values, which had already ruled them out for HUGEINT.
- A mark in the catalog's schema, as HUGEINT had, followed through the plan by the pass that follows HUGEINT. This was chosen.

A time or a UUID is stored in one spelling, which sorts as its values do, and a text that meets one is respelled. The column is
left alone, so pruning and aligned joins work as before. A list has no such spelling, so whatever would tell it from its JSON is
refused. A bare decimal column refuses a value that it would round. To refuse its declaration would have stopped SQLAlchemy's
`Numeric()` even for whole cents.

**Missed at first.** `UNION`, `EXCEPT` and `INTERSECT` compared a UUID with a text by its spelling, `'24:00'` was refused, and a string
that was appended to a `JSON` column lost its quotes.

**Limits.** Nothing says what an older table's column was, so it stays a text, or a `DECIMAL(18, 3)`, until the table is made again.

**Tests.** `tests/defects/test_logical_types.py`.
