# What the first fixes of rights missed

**Found by.** A model tester who tried to break them.

**How it showed.** dbt could not build a model of over 54 characters that had more readers than its schema (KE01). A renaming to another table's deleted keys wrote entries without end (KE02). A restore opened a table that had been renamed, closed, and dropped a day before (KE03). A view shared a reused column again once its table was copied over itself (KE04).

**Cause.** dbt cuts long names. The narrowing before a renaming was repeated until it helped, and could not. A table was followed only by its timeline. A view's ids went with its table.

**Fix.** A cut name counts as its model's. A name is narrowed only if that cures the renaming. A table that cannot be followed is closed by every name of its schema that it may have had. A view records its reused names before their table goes.

**Test.** tests/defects/test_renamed_and_restored.py.

**Cost.** Such a restore may close a table that never had the closed name. The command says so, and a `GRANT` opens it.

**A dbt model's restore (KE08)** took away the readers that the stale grants of `NAME__dbt_backup` lacked. That name no longer counts once its table is dropped. The test is in tests/defects/test_closed_too_far.py.

**A table that is really called `public.orders` (KE06)** was not restored beside `orders`, since the command asked whether the name was free as a user would spell it. It now asks for the stored name too.

**Later.** [KE05](ke05-an-undrop-opened-a-table-under-a-new-schema.md), [KE07](ke07-a-view-stopped-sharing-over-another-tables-column.md) and [KE09](ke09-a-restore-opened-a-table-that-took-a-closed-name.md), whose record of renamings replaced the guess above.
