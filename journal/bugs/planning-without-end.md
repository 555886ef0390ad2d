# Some statements were still planned for ever (H06, S31)

**How it showed.** Each of these kept a thread that plans busy after its user's `statement_timeout`: 24 CTEs, each with the one before
in a subquery; 24 CTEs that each join the one before to itself under `SELECT *`; and 90,000 constants as the keys of a window or a grouping set.
As many in an aggregate's ORDER BY took a coordinator of 1 GiB past 2.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** DataFusion's check of a plan doubles with each level of subqueries, and the limit on those counted only what was written one
inside another. Nothing counted the columns that a `*` stands for, or those three lists. None of these steps can be interrupted.

**Fix.** `bulk` reckons what the check will cost, and counts the columns of FROM items as they are planned. `limits` counts the lists.

**Test.** `test_what_could_be_planned_for_ever_is_refused` in `tests/defects/test_types.py`.

**Cost.** New limits, in docs/sql.md. A `SELECT *` of 10,000 columns was just within them, and has [a limit of its own](h06-the-widest-star.md).

**Who tried to break it.** A second engineer, who did not write it, sent some thirty more such statements to nodes under a hard limit. Aliases, places and named windows
[broke it](copies-of-what-is-named.md), and that is fixed.
