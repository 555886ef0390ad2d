# KE07: a view stopped sharing over a column that it never read

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** A view read `a.id` and `b.note` of two closed tables. After `a.note` was dropped and added again, its readers were refused. The last release answers them.

**Promise.** A view stops sharing only if its names come to mean other columns (docs/sharing.md).

**Cause.** `uses_any` in crates/sql/src/meaning.rs seeks a reused name among the columns of every table and alias in the plan.

**Fix.** A reused name counts only under the name or an alias of its own table. Where an alias is another of the view's tables' names, it errs towards closing.

**Test.** `KE07` in tests/defects/test_closed_too_far.py.
