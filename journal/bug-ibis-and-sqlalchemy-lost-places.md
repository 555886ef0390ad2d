# Ibis rounded twice, and SQLAlchemy divided by three places

**How it showed.** In Ibis, `x.round(2)` of 0.1246 was 0.13. In SQLAlchemy, `amount / func.nullif(rate, 0)` divided by 0.001 for a rate of 0.0014.

**Found by.** Two testers of the clients.

**Cause.** Both write [a NUMERIC with no precision](bug-a-bare-numeric-has-three-places.md), and count on it to keep every place.

**Fix.** The number that they mean is not DuckDB's for the same SQL, and where dialects differ on a number only DuckDB's may be given. So both forms are refused, just as these two
spell them, where the operand is a float, a finer decimal or a text. `ROUND(x::NUMERIC, 2)` and `a / b::NUMERIC` are answered as in DuckDB.

**Test.** `test_what_ibis_rounds_is_not_rounded_twice` and `test_what_sqlalchemy_divides_by_*` in `tests/defects/test_drivers.py`. The first replaces one that was expected to fail, and asked for 0.12.

**Cost.** Ibis cannot round floats to one or two places, but for `(x * 100).round() / 100`. In SQLAlchemy such a divisor needs `cast(b, Double)`.

**Who tried to break it.** A tester who did not write it ran 22 expressions through Ibis and SQLAlchemy, before and after. The cost is as stated, and takes in means of
integers and decimals: `t.id.mean().round(1)` and `func.sum(m) / func.avg(id)` are refused. Divisions by a count, a sum of integers or a decimal are answered.
