# A FLOAT column changed a whole part

**Problem.** A load refused 16777217, but stored `1.6777217e7` as 16777216 and `16777217.25` as 16777218. The guard went by the
spelling, and not by the value.

**Fix.** A value is refused if the nearest FLOAT is over a half away. Comparing whole parts would refuse 0.999999999. The distance
alone would refuse `1e20`, which is how a FLOAT prints, so a number with an exponent passes if the FLOAT has the same digits.

**Test.** `test_N16_` in `tests/defects/test_logical_types.py`.
