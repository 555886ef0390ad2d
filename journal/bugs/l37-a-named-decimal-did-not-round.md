# L37: a named DECIMAL did not round text

**How it showed.** CSV's 1.256 was refused under `--type`, with no flag left to give.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The parser did not know where the type came from.

**Fix.** It rounds half away from zero. A double that is too large for a named FLOAT, which became infinite, is refused.

**Test.** `test_L37_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried halves of both signs, exponents, and a value that rounds
out of range. Each was right or refused.
