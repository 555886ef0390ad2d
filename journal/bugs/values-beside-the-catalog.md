# Values still changed beside pg_catalog

**How it showed.** There, two apostrophes became one, a long number lost digits, 0.1 + 0.2 was not 0.3, 2.7 was cast to 2, and a
sum wrapped round. And since L42, `upper(current_schema())` was refused.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The query is printed again, and run with DataFusion's literals and arithmetic.

**Fix.** It is printed with care, fractions are decimals, and a cast of a fraction or a sum that could wrap is refused.
Comparisons and functions of text are answered again.

**Test.** The two `test_L42_` tests in tests/defects/test_lake.py.

**Cost.** Those refusals.

**Who tried to break it.** A second engineer, who did not write it, [got past the guard](numbers-beside-the-catalog.md) with subqueries, a sum and a qualified cast.
