# Python said that a write whose reply was lost could be tried again

**How it showed.** Its error was `transient`, so a program that goes by that would write twice.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** L30 stopped the client's own repeat, and left the error as it was.

**Fix.** It is not transient, and says that the write may have taken effect.

**Test.** `test_L30_nor_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, lost the replies of an INSERT, an UPDATE behind a comment and a GRANT, with a second coordinator to go to. Those held. [`outcome_unknown`](a-drop-sent-again.md) was still transient.
