# Sync trusted a record that said too little (FD01, FD03)

**How it showed.** After `load --where 'day = 1' --replace-where 'day = 1'`, `sync` said "in step", and a new file of day 2 never arrived. Into a table that `CREATE TABLE AS` had made again, it loaded every row a second time.

**Found by.** A model tester of files and clients.

**Cause.** A file was recorded as had whatever the filter. And a table with no record was taken for one with none of the files' rows.

**Fix.** `load --where` records a hash of its filter with each file, and a `sync` with another takes that file for changed. A correction leaves the record of unchanged files alone, and marks the others only if it leaves out a row.
A first sync into a table that exists looks for three of its first rows there, and stops if it finds them all. To refuse every table that has rows would stop a sync that follows a backfill.

**Test.** Those with these ids in tests/defects/test_later_loads.py.

**Cost.** Such a correction reads new and changed files twice. A first sync makes up to three queries. A copy whose values were changed is not recognised.
