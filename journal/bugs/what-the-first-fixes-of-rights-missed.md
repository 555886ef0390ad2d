# What the first fixes of rights missed

**Found by.** A model tester who tried to break them.

**How it showed.** dbt could not build a model of over 54 characters that had more readers than its schema (KE01). A renaming to another table's deleted keys wrote entries without end (KE02). A restore opened a table that had been renamed, closed, and dropped a day before (KE03). A view shared a reused column again once its table was copied over itself (KE04).

**Cause.** dbt cuts long names. The narrowing before a renaming was repeated until it helped, and could not. A table was followed only by its timeline. A view's ids went with its table.

**Fix.** A cut name counts as its model's. A name is narrowed only if that cures the renaming. A table that cannot be followed is closed by every name of its schema that it may have had. A view records its reused names before their table goes.

**Test.** tests/defects/test_renamed_and_restored.py.

**Cost.** Such a restore may close a table that never had the closed name. The command says so, and a `GRANT` opens it.

**A dbt model's restore (KE08)** took away the readers that the stale grants of `NAME__dbt_backup` lacked. That name no longer counts once its table is dropped. The test is in tests/defects/test_closed_too_far.py.

**A table that is really called `public.orders` (KE06)** was not restored beside `orders`, since the command asked whether the name was free as a user would spell it. It now asks for the stored name too.

**Open.** These came with the fixes too, and were found too late to be mended. Their tests, in test_closed_too_far.py and test_dotted_names.py, are expected to fail.

- KE05: a dropped table `"eu.sales"` of a closed `public` is undropped with the grants of a schema `eu` that was created meanwhile. `UNDROP` should refuse a schema that is younger than the drop.
- KE07: a view stops sharing when a column is dropped and added again, if it reads another table's column of that name. `uses_any` goes by the bare name.
