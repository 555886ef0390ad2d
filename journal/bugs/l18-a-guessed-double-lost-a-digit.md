# L18: a guessed DOUBLE lost a digit

**How it showed.** 90071992547409.93 came back as ...409.94.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Up to 17 digits were taken to fit, where only 15 are sure to.

**Fix.** A longer number fits if the nearest double prints as it does. With over six places, the 17 digits that some programs
print count too.

**Test.** `test_L18_` in tests/defects/test_lake.py.

**Cost.** A number of over 15 digits is printed as well as parsed.

**Who tried to break it.** A second engineer, who did not write it, loaded 20,000 doubles in eight formats. Python's own was
refused where the last digit is a tie (bug-a-tie-in-the-last-digit.md).
