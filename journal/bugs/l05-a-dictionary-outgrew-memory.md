# L05, S34: a dictionary took a coordinator past its memory

**How it showed.** A categorical column of 2 MB took one with `--memory=1024` to 3 GiB.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A block was sized by the average of the rows as they were encoded, and only then was each row given its own text.

**Fix.** Blocks are cut by the decoded bytes of the very rows that they take (`memory/columns.rs`), and a dictionary's texts
become views.

**Test.** The `test_L05_` tests in tests/defects/test_lake.py, and `test_S34_` in test_security.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, sent 1.2 GB of text as dictionaries of large texts and of
views, and in runs. A coordinator with `--memory=512` stayed under 350 MiB, and refused the runs.
