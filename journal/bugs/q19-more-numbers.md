# Q19: more numbers had a type that is not DuckDB's

**How it showed.** `id INTERSECT price` stayed an integer, so `//` dropped its fraction. `ANY_VALUE` of a sum of integers, and `HUGEINT '100'`, kept one. Places
were not rounded away under a tuple's IN or `= ANY (ARRAY ..)`, and once too seldom in a UNION ALL under a UNION.

A remainder that would need over 38 digits was exact, where DuckDB takes it of doubles.

**Found by.** The engineer who tried to break the second round of fixes to SQL.

**Cause.** EXCEPT and INTERSECT are joins, which have the types of their left side. The rest were missing from `dialect/numbers.rs`, or were spelled out before
it could see them.

**Fix.** Each has DuckDB's type. [A stored HUGEINT](q19-a-stored-sum.md) and [a union in parentheses](q19-chains-of-unions.md) were mended later.

**Test.** `test_a_remainder_that_needs_too_many_digits_is_of_doubles`,
`test_except_and_intersect_have_the_type_of_both_sides`, `test_a_sum_of_integers_stays_one_however_it_is_picked`,
`test_places_are_rounded_away_in_tuples_arrays_and_unlike_unions`, `test_a_stored_sum_of_integers_is_still_whole`,
`test_places_are_rounded_away_in_a_union_in_parentheses` in `tests/defects/test_types.py`.

**Cost.** Such a remainder has a double's error, as in DuckDB: `SUM(id) % 0.1` may be 0.0999.

**Who tried to break it.** A second tester ran about 70 queries with EXCEPT, INTERSECT, tuples and `ANY(ARRAY)` over unlike types. One was wrong: an EXCEPT of
BIGINTs beyond 2^53 and a DOUBLE kept rows that the conversion had made equal.

After that attempt: that an EXCEPT of long integers and a double repeated rows. It drops them once they are doubles.

**Also left.** Its author found that `0.125 UNION ALL SUM(price) UNION ALL 'x'` gives `0.1`, and that a recursive CTE which begins with an EXCEPT of two types is now refused.
[The first](q19-chains-of-unions.md) and [the second](the-types-of-a-recursive-cte.md) were mended later.
