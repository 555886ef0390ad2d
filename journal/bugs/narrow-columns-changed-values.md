# Other types still changed a value unasked

**How it showed.** 01234 went into an INTEGER as 1234, 16777217 into a FLOAT as 16777216, and a time lost its tenth place. A
pandas period became 672 in a list, as text, and as a Flight parameter, which also lost its nanoseconds.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The guards of L11 held only for types that can be guessed, and those of L34 only for a plain column.

**Fix.** They hold for every type. A FLOAT still rounds a fraction.

**Test.** `test_L11_nor_`, `test_L34_nor_` and `test_L06_a_flight_parameter_is_not_` in tests/defects/test_lake.py.

**Cost.** Leading zeros need `--type` to go into any column of numbers.

**Who tried to break it.** A second engineer, who did not write it, tried 31 values from CSV, JSON and Parquet. [One](a-whole-number-with-a-point.md) got through. A number with an exponent is still taken for a float, and rounded.
