# A loader widened a view by loading into the table that it filters by

**How it showed.** Under `SELECT * FROM payroll WHERE dept IN (SELECT dept FROM shared)`, a loader inserted `'board'` into `shared` and read the board's pay.
Creating the table anew after it was dropped, or publishing a load that was staged earlier, would do the same.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The rule of [S06](s06-loader-replaces-any-view.md) guarded only views.

**Fix.** `require_writable` guards every statement's target, and every load, import and publication. It refuses a table that is read, however indirectly,
by a view that lends something closed to the loader. The exception is a table that is closed and granted to a loader who can read no such view.
Correcting, replacing and renaming already took an admin.

**Test.** `test_a_loader_cannot_widen_a_view_*` and `test_a_loader_has_no_other_way_*` in `tests/defects/test_sharing.py`.

**Cost.** Availability: such loads are refused until an admin changes the grants, as the refusal advises. That is so even where the table could
not widen the view, as in another branch of a UNION. Rows that were loaded before the view was made count.

**A sibling.** A loader's rights were checked only as a load began, and the loader decides how long its rows take to come. They are now checked again just before
the commit, for `INSERT` too. `test_a_load_that_began_before_*` in `tests/defects/test_remnants.py` shows it.

**Who tried to break it.** A third engineer, who did not write it, named the table in the view in 18 ways, of which nine are accepted, and as a loader tried inserts and loads under other spellings, a rename, a view in its place, the loader's own view as the filter, and a closed view between. No view showed more.
Another, who did not write the check at the commit, made the view during a load, a staged load and an `INSERT`, and revoked during a load. Each was refused. But a
publication of staged rows, whose body was sent slowly while the view was made, went in and widened it.
That is mended: a publication is checked again too, once its rows have been verified. `test_a_publication_that_began_before_*` in `tests/defects/test_remnants.py` shows it.
Another, who did not write that, made a view of a view, and revoked, during a slow publication. Both were refused, and a plain one went in.
