# An export left a hidden file, and could not name some tables

**How it showed.** A signal left `.tmp…` beside the destination. `export 'our table'` gave a syntax error.

**Found by.** A model tester of files.

**Cause.** The unfinished file had a name, and only an orderly end removed it. Any space meant SQL.

**Fix.** On Linux the file has no name until it is whole. Words that are no SQL, but name a table or a view, mean that.

**Test.** The last two in tests/defects/test_odd_files.py.

**Cost.** None.
