# Ibis rounded twice, and SQLAlchemy divided by three places

**How it showed.** In Ibis, `x.round(2)` of 0.1246 was 0.13. In SQLAlchemy, `amount / func.nullif(rate, 0)` divided by 0.001 for a rate of 0.0014.

**Found by.** Two testers of the clients.

**Cause.** Both write [a NUMERIC with no precision](a-bare-numeric-has-three-places.md), and count on it to keep every place.

**Fix.** The number that they mean is not DuckDB's for the same SQL, and where dialects differ on a number only DuckDB's may be given. So SQLAlchemy's form is refused, just as it
spells it, where the divisor is a float, a finer decimal or a text. `a / b::NUMERIC` is answered as in DuckDB.

Ibis's form was refused too, and that was undone: no `mean().round(2)` was answered any more, which is worse than DuckDB's last digit. So the server cannot mend it
while DuckDB's number is the right one: one text would need two answers. The Python client has a backend for Ibis instead, `ballpark.ibis`, which writes `round`, `%` and logarithms with no
such cast. It stays open for whoever connects with Ibis's own. There `(x * 100).round() / 100` rounds once.

**Test.** `test_what_sqlalchemy_divides_by_*` and `test_what_ibis_rounds_is_answered_as_in_duckdb` in `tests/defects/test_drivers.py`. `test_what_ibis_rounds_is_rounded_once` is expected to fail.
`test_ibis_rounds_once_*` in `tests/clients/test_tools.py` is of our backend.

**Cost.** In SQLAlchemy such a divisor needs `cast(b, Double)`.

**Who tried to break it.** A tester who did not write it ran 22 expressions through Ibis and SQLAlchemy, before and after. The refusals took in means of
integers and decimals: `t.id.mean().round(1)` and `func.sum(m) / func.avg(id)`, which is still refused. Divisions by a count, a sum of integers or a decimal are answered.

A second engineer, who did not write it, checked the changed test. It asks for DuckDB's numbers on the same three queries, which is as strict as asking for their refusal.
It and the one that is expected to fail ask for different numbers from the same SQL, so they cannot both pass.

A second engineer, who did not write it, compared 37 roundings, remainders and logarithms of floats, integers and decimals through our backend with Ibis over DuckDB. All agreed.
