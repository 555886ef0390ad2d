# L33: a code was stored as a date

**How it showed.** 2024-3-7A and 2024-3-7B both became 2024-03-07.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Arrow ignores what follows a short date.

**Fix.** A date has only digits and two hyphens, or eight digits.

**Test.** `test_L33_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried such a code in a TIMESTAMP column, and a short year.
Both were refused.
