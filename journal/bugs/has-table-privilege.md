# `has_table_privilege` was always true

**How it showed.** A tool was told that its user could read a closed table, or delete from any. `has_schema_privilege` let a reader create.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Both were constants.

**Fix.** They answer from the caller's role and list of tables, by name or by id. A closed table is answered for like one that is not there.

**Test.** `test_a_reader_is_not_told_that_*` and `test_each_role_is_told_its_own_privileges` in `tests/defects/test_sharing.py`.

**Cost.** Asking about another user is refused.

**Who tried to break it.** A third engineer, who did not write it, asked as a reader about a closed table, a missing one, a view in three spellings, the schema and another user. Each answer was right, or refused.
