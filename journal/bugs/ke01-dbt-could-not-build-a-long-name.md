# KE01: dbt could not build a model with a long name in a closed schema

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** With all tables closed, and a model of 58 characters granted to a reader, every `dbt run` failed at the model's renaming. Short names were built, and the last release builds this one.

**Promise.** A dbt model has the readers of its own name, even if its schema has fewer (docs/schemas.md).

**Cause.** dbt-postgres cuts a name so that it has 63 characters with `__dbt_tmp` or `__dbt_backup`. `opens` and `narrowing_for` in crates/catalog/src/exposure.rs expect the whole name before the suffix.

**Fix.** With [what the first fixes of rights missed](what-the-first-fixes-of-rights-missed.md).

**Test.** `KE01` in tests/defects/test_renamed_and_restored.py.
