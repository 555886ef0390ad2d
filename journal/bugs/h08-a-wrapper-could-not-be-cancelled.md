# H08: the part around a subquery's bounds could not be cancelled by its id

**How it showed.** Once the subquery had ended, the rest ran unlisted, and `ballpark cancel` found no such query.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only the subquery had a place among a coordinator's queries.

**Fix.** The rest takes one too, under the same id and with the whole SQL.

**Test.** `test_the_part_around_a_subquerys_bounds_*` in `tests/defects/test_runaways.py`.

**Cost.** It counts towards its user's `max_queries`.

**Who tried to break it.** A second engineer, who did not write it, found two such parts in the list of queries, and ended each at once with `ballpark cancel`.
