# A long load that an earlier release had begun starts again

**How it showed.** A long load was interrupted under `255d56e`. After the upgrade the same command began again, counted once, and left the first staging table with its rows, unmentioned.

**Found by.** A tester of operations.

**Cause.** The key of a staging table is made otherwise now, and the former key is tried only for the note of a load that has gone in.

**What is left.** All of it: no fix was tried. Drop the table that is called `t (loading ...)`. A test would need the earlier release's command.
