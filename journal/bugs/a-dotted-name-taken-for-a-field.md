# `--skip price` still dropped `price.1`

**How it showed.** It did in a file that had no `price`, and in one that was not among those looked at.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** L22 spared a dotted name only beside its namesake, and only in the sample.

**Fix.** In CSV and Parquet a name means another only if that is a field of a struct. Each file is checked as it is read.

**Test.** `test_L22_a_dotted_name_` in tests/defects/test_lake.py.

**Cost.** `--skip address` no longer means a CSV's column `address.city`.

**Who tried to break it.** A second engineer, who did not write it, tried `--columns`, `--rename` and `--type`, and a struct beside a dotted name, which held. In JSON, `--skip a` still leaves out a key `a.b` where there is no `a`, since that is the same column as a field.
