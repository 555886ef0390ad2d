# No copy, renaming or restore gives rows a reader

## The problem

Grants go by name, and each way of putting rows under a name had its own test of that. Testers found ten leaks between them: in [restores](bugs/a-restore-opened-closed-rows.md),
[renamings](bugs/a-renaming-opened-a-table.md) and [copies](bugs/a-copy-of-a-private-table-was-open.md).

## One test

`catalog/src/exposure.rs` has the test, `is_within`, and its remedy, `narrowed`. It compares grantees and never asks who is in a group, so it errs towards closing. Nothing is stored with a table.

| Change | Before it | As it commits |
|---|---|---|
| A renaming, or a `RESTORE` under an earlier name | | The catalog's rules compare the two names. |
| A copy by SQL | The planner narrows the name or refuses. | No source may have lost a reader, or the writer. |
| A restore from a backup | The name is narrowed to the backup's readers, and to the present ones of each name that the table has had. | The load names those, and fails if its table is wider. The command then narrows again. |

The plan was to have every entry name its sources, and to test only in the rules. A copy's test needs the writer's groups and the views that lend to them, which the rules do not know. So it stays with the writer's rights, which are asked of the same version.

## Renamings and dbt

dbt builds `m__dbt_tmp`, renames `m` to `m__dbt_backup`, and renames the first to `m`. These were weighed, and only the last was built:

| Option | |
|---|---|
| Always refuse | A `REVOKE` on the model stops every later run. So does a model that has more readers than its schema. |
| Always narrow | Each run takes the model's own readers away, and a loader can undo an admin's grants on any free name. |
| Mark the grants that a renaming left | It needs a stored field, and does not help the clusters that are stuck already. |
| Give both names the model's grants | It changes what earlier entries replay to, and opens a stored table of such a name. |
| **Narrow a name that begins with the old one, and let `m__dbt_tmp` become `m`** | Narrowing is safe wherever it is chosen. The second half is a way to share, and the manual says so: whoever builds a model decides what its readers see. No other table can be renamed to `m__dbt_tmp` unless it could be to `m`. |

## What is left

- Once nothing is kept of a table, a restore goes by [the names that its own has been renamed to](bugs/ke09-a-restore-opened-a-table-that-took-a-closed-name.md).
- `UNDROP` gives a table the readers that its name has now.

tests/defects/test_rights_model.py holds all this to a model, by seeded histories.

## A grant and earlier versions (N13)

A grant used to open the rows that were deleted in the day before it.

| Option | |
|---|---|
| A floor for each table, at its last grant | It takes the versions from those who could read them all along, and with them their `RESTORE`. |
| A floor for each grantee | It must follow renamings and the grants on schemas, and a `REVOKE .. FROM PUBLIC` before a `GRANT` resets it. |
| Whoever could read a version at any time while it was the present one | Tables begin open, so that is everybody for the rows that were loaded before the first `REVOKE`. |
| **Whoever could read the table when something of that version was first removed** | Chosen. Insertions remove nothing, so a table that only grows has all its versions open, as before. |

`catalog/past/readers.rs` keeps a table's former readers when an entry changes them, at most once for each version, and they go with the versions. A checkpoint has them at its end, and one without them opens as it did.
It goes by grantees, so joining a group gives what the group could read. An admin's `RESTORE`, or a copy of an earlier version, shares on purpose. Any `ALTER`, and a gap left by thinning, count as removals.

**Cost.** An entry that changes grants looks at each table that has earlier versions. **Test.** tests/defects/test_former_readers.py.
