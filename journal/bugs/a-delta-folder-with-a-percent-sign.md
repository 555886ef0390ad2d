# A Delta table in a folder with `%20` in its name could not be loaded

**How it showed.** The log of `my%20t` was sought in `my t`.

**Found by.** A tester of the clients.

**Cause.** The kernel's engine puts a listed key into a URL without escaping its `%`, and then decodes it.

**Fix.** Such a folder is shown to the kernel as the root of a store.

**Test.** `test_a_delta_table_whose_folder_seems_to_have_an_escape_*` in tests/defects/test_lake.py.

**Cost.** None for other folders. In such a one, a deletion vector that is named by an absolute path is not found, which fails the load.

**Who tried to break it.** A tester who did not write it loaded a table with partitions, a checkpoint and a deletion from 15 local folders, such as `a%2Fb`, `a%2520b` and `100%`. Each gave the same rows.
