# One rule for stops

A usable answer is promised in every aggregate. [Five shapes stopped sooner](bugs/stops-that-claimed-too-much.md), each by an exception that had seemed kind.

## The rule

A query stops only when every judged cell is within the target, in the share of the large groups that was asked for. Whatever cannot be judged holds it up. Every column that may yet change is
judged, unless `columns` names some.

| Shape | Is judged by |
|---|---|
| `MIN`, `MAX`, a rank | Its two bounds, as any cell is. `MAX(stars)` is known once a five has been met. |
| An extreme of times or texts, a first or last value | It has no bounds, so it waits. That replaces the special case which dropped `until` for a withheld column. |
| `ANY_VALUE` | Any value that has been found is a right one. A NULL waits. |
| A top N | All its keys, in turn. Each group's earliest and latest places are tuples of the keys' ends, and an undecided group needs every estimated key within the tolerance. |
| A shifted or bent estimate, such as `LN(AVG(x))` | The estimate within it too. |
| A group that is read whole | It holds up the stop unless a focus names its very key. |

## What was weighed

| Option | Outcome |
|---|---|
| Judge a rank by the estimate that orders it | Not taken. Thirty like lanes are then "within 2%" with ranks from 1 to 30, which is the bug. A filter on a rank is still judged so, and a notice counts its undecided groups. |
| Leave extremes of times out, as their notice names them | Not taken. It is the same exception for another type. |
| Judge a later key only where the earlier ones tie exactly | Not taken. Two maxima that are within 1% may yet tie at the column's end. |
| Judge every aggregate that a test reads | Not taken. A mean is a sum and a count, each far less precise than their ratio. |

PostgreSQL and Flight SQL have no `columns`, so there such a column needs a query of its own.

## Tests that changed

Five tests counted on a stop beside an extreme. Four now name their means in `columns`: two in `tests/clients/test_pricing.py`, and one each in `test_console_session.py` and
`tests/defects/test_large_samples.py`. `test_rows_that_a_provisional_column_picks_cover` picks the same rows by `ANY_VALUE`. And `test_an_extreme_holds_up_a_stop_*` now wants the opposite default.
No fault scenario, judge or benchmark of a usable answer has such a column.
