# Correlated subqueries were wrong for NULLs and for rows with no partner

**Found by.** A model tester of the engine (EA01 to EA06, EA10, EA12). W71 was known.

| How it showed | Cause | Fix |
|---|---|---|
| `COALESCE(5, SUM(x))` was NULL with no partner (EA03). A failed `HAVING` gave 0 (EA04). `EXISTS` over a computed total missed such rows (EA05). `100 // COUNT(*)` was refused though every row had a partner (EA12). | DataFusion works a total's value for no rows out while planning, by names, and takes any missing partner for no rows. | Its rule is replaced by `sql/totals.rs`. Only the aggregates are joined. The `HAVING` and the value are computed after the join, alike for all rows. `EXISTS` and `IN` over a total ask for such a value, unless its `HAVING` is shown to be NULL for no rows. |
| `status = o.status` of two outer columns kept NULLs (EA01). | DataFusion drops `x = x`. | It is written `(x = x) IS TRUE`. |
| A `LIMIT` below a count under `EXISTS` was ignored (EA02). | DataFusion removes it. | Refused, as any other `LIMIT` in a correlated subquery is. |
| `NULLIF(c, '') NOT IN (..)` kept NULLs (EA06). | DataFusion asks only whether the columns can be NULL. | There the subquery's column is declared to have NULLs. |
| A cast failed on a group that `HAVING` drops (EA10). | It moved below its guard. | A condition that may fail stays behind one that stays. |
| Arithmetic before `NOT IN` failed on a row with no partner (W71). | Only `bad_value` led to [the second plan](a-cast-failed-on-a-row-with-no-partner.md). | An overflow or a division by zero does too, if the subject of a `NOT IN` could have caused it. |

The first version computed below the join whatever is NULL for no rows. A second model tester found that a branch of a `CASE` so lost its guard (EC01). Only means stay there.

**Tests.** `tests/defects/sql/subqueries.sql`, `test_the_subject_of_a_not_in_*`, and the random queries of `correlated_subqueries_equal_duckdb`.

**Cost.** A total under a `HAVING` joins all its groups, and not only those that pass. A function of a group's key is asked after a `HAVING`, and not of the rows before it.
If the subject of a `NOT IN` beside a hot key could overflow, a true overflow is reported only after the second plan.
