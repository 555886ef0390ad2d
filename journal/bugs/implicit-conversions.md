# Types were converted unasked

**Problem.** `day >= 2026-03-01` compared a date with the number 2022, which DataFusion took for days since 1970, so a
replacement deleted a whole table. A text beside a number was cast to that number's type, so `'0.125'` became 0.13 beside a
`DECIMAL(10, 2)`, and a stored `'0.14'` became 0.1 beside the constant `0.1`. A text beside a date lost its time of day.
We had been refusing bad pairs one by one, and leaving the rest to DataFusion.

**Options.**

- Refuse these pairs too. That leaves the next pair, and each new one of DataFusion's.
- Check the casts that DataFusion has added, after its analyzer. By then they cannot be told from the user's or our own.
- Sort types into families, list the conversions between families that are allowed, and refuse the others. This was chosen:
  `dialect/coercion.rs`. Statements that write are planned as a SELECT, so they need no rule of their own.

Only the last was built.

**Choices within it.**

- A number in quotes is widened, and not refused, since drivers send ordinary parameters that way. DuckDB rounds it.
- A stored text beside a number is refused. No one type is right: a DOUBLE merges long ids, and any number merges `'01234'` with `'1234'`.
- Where only some values lose, the statement fails on the first of them (`dialect/lossless.rs`). Refusing by type would stop
  `SET day = day + INTERVAL 1 DAY`, whose value is a timestamp at midnight.
- `day < '2026-03-01 12:00'` is refused. Comparing it as a timestamp would lose nothing, but would silently differ from both
  DuckDB and PostgreSQL, which drop the time. With `<=` the two readings agree, so that is allowed: refusing it stopped the
  usual `BETWEEN .. AND '2026-03-31 23:59:59'`.
- An assignment still rounds a number to the places that its column declares, and an exact number beside a float still becomes
  a float. SQL prescribes both, and `SET price = price * 1.1` depends on the first.

**What failed at first.** In a select list, DataFusion refuses a timestamp beside a number before our rule sees it, and gives no
advice. So comparisons are also put to the rule as they are first planned.

**Tests.** `tests/defects/test_conversions.py`.
