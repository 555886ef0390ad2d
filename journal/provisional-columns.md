# Provisional columns, and stopping for most groups

A scorecard by lane has a mean, and beside it the last event's time and the lane's name. One `MAX(event_time)` or `ANY_VALUE(name)` sent it to the exact-only path.

| Option | Outcome |
|---|---|
| A cell with a value and one bound, as for a number | Dropped: clients rely on an estimated cell holding numbers. |
| NULL until the end | Dropped: a name is right from the first row, and a NULL would look like an answer. |
| **A plain value from the rows so far, named in the notice** | Chosen. Nested queries already show a column that a sample has picked in this way. |

`ANY_VALUE` is computed as `MIN`, so that a retry and a replay give the same value. A query that picks its groups by such a value still has no estimates,
since `until` could stop it on the wrong groups with nothing to show for that.

A notice alone was not enough. The console and the referee took every column without bounds for a key, so a row lost its course whenever its last event changed.
Updates therefore have `provisional`. The notice comes with the first rows and goes with the exact answer, since clients read a notice with no rows as "no estimates".

`MAX` of a number has honest bounds, and so still holds `until` up. `columns` lets the analyst say that it does not matter.

With `share`, the error of an answer is that quantile of its groups' errors, and a group with no interval counts as the worst. The share is of the groups that have been met.
Stopping at a quantile favours low variances as stopping at the worst does. Its coverage has not been measured apart.
