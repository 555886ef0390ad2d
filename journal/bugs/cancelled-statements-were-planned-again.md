# Short statements were planned again after their cancels

**How it showed.** Three cancelled queries of 64 bytes, over a view with a long list, cost the coordinator 2.2 core-seconds later than 2 s after their clients had left.

**Found by.** The tester who tried to break [the limit on a statement's length](a-long-statement-was-planned-again.md).

**Cause.** A statement's length says little of what it costs to plan, and up to 32 were planned in a row for their wishes.

**Fix.** Those that were cancelled come first, and share half a second of the processor in each study. Equal statements are planned once. The limit on length is now 256 KiB, so that more statements get their projections.

**Test.** `test_short_statements_that_are_slow_to_plan_*` and `test_a_long_statement_that_is_quick_to_plan_*` in `tests/defects/test_liveness.py`.

**Cost.** A statement that takes over half a second to plan wishes for a projection only when it runs to its end, or to its `until`. One of over 256 KiB never does.

**Who tried to break it.** A tester who did not write it cancelled those three queries again, and three with a sum of 150 terms. The coordinator used under 0.05 core-seconds later than 2 s after.
