# KH06: a restore opened a table that had become a closed dbt model

**Found by.** A model tester of the clients and connectors.

**How it showed.** `salaries_new` was backed up, renamed to `salaries`, closed, and built again as dbt does it. Its restore was open to everybody. `new_wages`, renamed to `wages`, comes back closed. It came with the fix of KE08.

**Promise.** A restore never opens what was closed (docs/backups.md).

**Cause.** `is_last_build` in crates/write/src/access/restored.rs passes over the grants of `STEM__dbt_backup` whenever the backup's name begins with that stem. That is meant for names which dbt has cut, and `is_made_of` in crates/catalog/src/exposure.rs also checks their length.

**Fix.** Only the name that dbt makes of the model's own counts as its last build.

**Test.** `KH06` in tests/defects/test_cut_clients.py.
