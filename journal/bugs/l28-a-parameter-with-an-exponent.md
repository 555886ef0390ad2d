# L28: a decimal parameter with an exponent became a double

**How it showed.** `Decimal("0.00000001")` is sent as 1E-8, and a sum lost digits. Over HTTP the same text became 0, and a JSON
number beyond 64 bits was rounded.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Each way in chose a type from the look of the text.

**Fix.** One function writes the number out, and gives it a DECIMAL if one holds it. JSON numbers pass as they were written. A
FLOAT4 is a REAL in text as in binary.

**Test.** The two `test_L28_` tests in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, sent 13 extreme numbers as text, in binary and from Python.
Each kept its digits or was refused, but for one with an exponent that no DECIMAL holds, which is a double.
