# A folder's marker in a bucket ended the command, and two spellings loaded another object

**How it showed.** `load` panicked on a folder that had the empty key `made/`. `k/events/` loaded the object `k/events`, and `d[1].csv` loaded `d1.csv` though it existed itself.

**Found by.** A tester of the clients.

**Cause.** The marker is listed under the folder's own name. The slash was trimmed before the look. And only local paths tried a name before taking it for a pattern.

**Fix.** The marker is left out, a slash means the folder if there is one, and an object or folder that exists means itself.

**Test.** `test_a_name_in_a_bucket_means_what_bears_it` in tests/defects/test_lake.py.

**Cost.** Two more requests for a pattern.

**Who tried to break it.** A tester who did not write it loaded 40 names and patterns from a bucket with a marker for every folder, and with `*`, `?`, `[` and `%` in
its keys. Each gave what it does on a local disk.
