# I11: a lone group passed a HAVING by luck

**How it showed.** One that truly fell just short was shown in one run of 20, and covered about half of those.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only groups that were picked by size had a narrow lead doubted.

**Fix.** That of [I02](i02-winners-of-window-partitions.md).

**Test.** In `tests/defects/test_intervals.py`: `test_I11_*`, two, and
`a_group_that_is_shown_only_when_it_is_too_high_is_still_covered`.

**Cost.** As for I02.

**Who tried to break it.** A second engineer, who did not write it, tried 16 other spellings of a test that a lane passes only by luck, plain and nested, with 100 to 600 seeds each. All covered 98% or more, and more than was stated at confidences of 0.3 and 0.5.
