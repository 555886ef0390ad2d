# Q19: a chain of unions was typed pair by pair

**How it showed.** `0.125 UNION ALL 1 UNION ALL 'x'` had the text `1.000`, and beside a sum the first became `0.1`. `0.1 UNION ALL a FLOAT UNION ALL a DOUBLE` had 0.10000000149. With parentheses around
its first branches, a union rounded once where DuckDB rounds twice.

**Found by.** The author of [an earlier fix](q19-more-numbers.md), and of this one.

**Cause.** DuckDB finds one type for a chain of like unions, and another for a union in parentheses. DataFusion plans both as a pair in a pair. One of our passes took every such nest for a chain, and the other none.

**Fix.** Parentheses are marked in the syntax, and each chain becomes one union before any type is found (`sql/unions.rs`). There, a text in quotes is a text.

**Test.** `test_a_chain_of_unions_has_one_type_*`, `test_places_are_rounded_away_in_a_union_in_parentheses` and `test_branches_of_three_kinds_*` in `tests/defects/test_types.py`.

**Cost.** One more walk of each plan.

**Who tried to break it.** A tester who did not write it compared some 1,100 random unions with DuckDB, with and without parentheses. Apart from the documented difference
under `WITH RECURSIVE`, four differed, and each had a `BY NAME` among other unions. As first written, the fix made `0.125 UNION ALL BY NAME 1 UNION ALL 'x'` give the text `1`,
where it had given DuckDB's `1.000`.

That [is mended too](q19-unions-by-name.md).
