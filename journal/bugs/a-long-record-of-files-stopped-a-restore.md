# A long record of files stopped a restore

**How it showed.** A table that had been loaded from files whose names came to over 256 MiB, or some 1.5 million of them, was backed up without a word. `restore` stopped at it: "a batch is over 256 MiB".

**Found by.** A tester of the operator's tools.

**Cause.** The record goes in the schema of the restoring load, which had the limit of any batch.

**Fix.** That one message of an admin's restore may have 1 GiB.

**Test.** `test_a_table_is_restored_whose_record_of_files_is_larger_than_a_batch_may_be` in `tests/defects/test_operations.py`.

**Cost.** The coordinator holds the record several times over while it restores it. The limit is four times as high, and not gone.

**Who tried to break it.** A second engineer, who did not write it, only ran the test, twice, with an unoptimised build. On six idle cores it passed; with other clusters on them the restore failed as not yet safe on the catalog's witnesses, and the cause was not shown. On an optimised build and three busy cores, the whole test took 21 s, three times of three.

**The limit is gone (W03).** A record of over 16 MiB is sent in pieces to a staging table, as a long load's parts are, and is published with the rows in one step. So a restore has no limit of its own, and
that test now takes this way. What bounds a record is the size of the whole catalog (W47). Sending the pieces to the table itself was weighed: a `sync` between them would load files again.
