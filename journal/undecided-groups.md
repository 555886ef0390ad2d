# A stop waits for the groups that may yet pass

## The problem

A model tester asked for `HAVING AVG(price) > 10000000` until 2%. One lane was as large as any and passed by 5%, but its prices varied widely. In 12 of 40 runs its estimate fell short, the stop was judged
by the steady lanes that were returned, and the list ended without it as "within 2%" (GB01). With ten of 200 lanes passing narrowly, a stop listed about six and said nothing of the rest (GB02).

## The options

| Option | Why not |
|---|---|
| Run every such query to exact | A top N is the commonest question there is. |
| Judge by the largest of all groups, passing or not | A large group that is far below the cut, with a mean near zero, never gets within 1%. A small one that may pass is missed. |
| Judge each step that picks by itself | Under `HAVING COUNT(*) > 50 ORDER BY SUM(x) DESC LIMIT 3`, the groups of about 50 rows stay undecided to the end, though the LIMIT has no room for them. |
| Make `relative_error` stricter too | The main job's measure is fixed. |

None of these was built. They were argued from the queries that are now in the tests.

## The choice

Each group has a fate: in, out, or undecided with the relative half-width of what decides it. Comparisons give fates, AND and OR combine them, and a LIMIT counts who is surely ahead and who may be.
An outer query is run once more with every undecided row let through, so its filters, joins and limits compose. The stop needs the usual error, and that of the undecided among the largest groups that are not out.

- **The margin is 1.5 half-widths**, the lead that the allowance for luck already takes for clear. One half-width is a 2.5% chance in every round. The 2.5 of a sure sign needs 2.8 times the rows of 1.5.
- **A sum that is NULL so far counts as zero with its bound.** Otherwise one small carrier with no fee yet has no interval, is among the largest 20 that may pass, and holds a top 3 until it is exact.
- **A rank takes its tolerance from its window's order**, since a rank is never within 1%.
- **Rounds grow by steps while a group is undecided**: as if the error were at most 1.5 times the target. Aimed at its own width, the next round would often be the whole table, though the group is about to be ruled out.
- **Fates are worked out only once the rows are within the target.** They cost an interval for each group, and the mix's top 10 has 80,000. So a query with no `until` has them only up to 5,000 groups.

A model tester found two gaps. Under `OFFSET`, an undecided group among the skipped ones held up nothing, and 4 of 12 stops gave the wrong page. Its error now counts for the groups that it could move.
And `IS TRUE` or a `CASE` around a comparison ran to exact, so both are taken apart. A pick by `MIN` or `MAX`, or by a deviation that has no interval yet, still runs on: no sample rules a group out by those.

The tests are in tests/defects/test_undecided.py. The cost of a stop was not timed.
