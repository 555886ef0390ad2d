# Python said that a write whose reply was lost could be tried again

**How it showed.** Its error was `transient`, so a program that goes by that would write twice.

**Cause.** L30 stopped the client's own repeat, and left the error as it was.

**Fix.** It is not transient, and says that the write may have taken effect.

**Test.** `test_L30_nor_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** Nobody yet.
