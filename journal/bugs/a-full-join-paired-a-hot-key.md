# CH08: a FULL JOIN with a hot key hung

**Found by.** A model tester of the clients. Only the title above was left of its report, so the query is not known. Of 21 shapes that were tried on a key with 2 × 10¹⁰ pairs, 14 ran for over 5 s.

**Cause.** Three, of which [the earlier fix](a-hot-key-that-any-join-drops.md) had met one case.

| What drops the pairs | Why they were listed | Fix |
|---|---|---|
| Any filter but an `OR` of one-sided tests, or any join above | The reduction knew that one form, and took a full join for a plain relation otherwise. | The filters and joins above are tried on one row of each *kind*: rows that agree in every one-sided part of those conditions. Keys of which no pair gets through leave both sides (`reduction/full_joins.rs`). |
| The same, in a query with estimates | It runs as a left join and an anti join, and only tests of a left join's right side were watched. | Every filter and join above a full join's left half is watched. |
| A condition in the `ON` that reads one side | It cannot be a filter of a side whose rows stay, so it was asked of each pair. A left join had this too. | Tries are counted on both paths. The next attempt makes the condition one more key (`reduction/one_sided.rs`). |

**Options that lost.** A union of an inner join and two anti joins would need every step above copied into its branches, and an inner join has no remedy for `coalesce(a.k, b.k) > 0` either.
Always making a one-sided condition a key would ask it of rows that have no partner, where it may fail.

**Test.** `test_CH08_*` in tests/defects/test_hot_keys.py.

**What is left.** Pairs that are only counted or summed [have a remedy of their own](../pairs-that-are-only-counted.md). Those that a test drops from a full join beneath another are all listed.
Where every row of both sides is a kind of its own, as under `a.x <> b.x`, the trial lists as many pairs as the join.
