# L19: a column that began empty became text

**How it showed.** The greatest of 9 and 10 was 9.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** No evidence gave VARCHAR, which every later value fits.

**Fix.** In such a column a number, a date or a boolean is unforeseen. So local files are looked at whole, and remote ones are
refused with the flag to give.

**Test.** `test_L19_` in tests/defects/test_lake.py.

**Cost.** Such a load reads its files again.

**Who tried to break it.** A second engineer, who did not write it, began columns with 70,000 empty fields, NAs or JSON nulls,
before numbers and before text. Each got the type of its whole file.
