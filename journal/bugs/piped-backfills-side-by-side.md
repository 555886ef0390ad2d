# Piped backfills of different days dropped each other's rows before they landed

**How it showed.** Of 750 parallel runs of `ballpark load t - --replace-where 'day = DAY'`, 610 failed. None stored a wrong row.

**Found by.** A tester of the clients.

**Cause.** A staging table is named after the command's sources, and every pipe is called `-`.

**Fix.** With a source that can be read only once, the condition is part of the name.

**Test.** `test_piped_backfills_of_different_days_run_side_by_side` in tests/defects/test_operations.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it piped eight days in at once. All went through, and each day was there once.
