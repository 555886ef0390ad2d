# A backup to a misspelt store went into a local folder

**Found by.** A model tester of the operator's tools.

**How it showed.** `backup gcs://vault/x` made a folder `gcs:`, and exited 0 (KC08).

**Cause.** A place with an unknown scheme was taken for a path.

**Fix.** Any place with `://` must be in a store.

**Test.** tests/defects/test_pruning.py.

**Cost.** None.
