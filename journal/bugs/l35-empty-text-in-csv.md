# L35: CSV wrote NULL and the empty text alike

**How it showed.** Two groups of an exact answer looked the same under `--format csv`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The library quotes no empty field, unless it is alone in its line.

**Fix.** The terminal writes its lines as COPY does: NULL is an empty field, and the empty text is quoted.

**Test.** `test_L35_` in tests/defects/test_lake.py.

**Cost.** A row of one NULL is an empty line.

**Who tried to break it.** A second engineer, who did not write it, wrote NULL, the empty text, quotes, spaces and a carriage
return in one row. Each was told apart.
