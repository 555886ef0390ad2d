# A new focus was not shown until the round under way was whole

**How it showed.** In the fault suite's `rush` with seed 7919, a focus was ended while a worker was slow. For 1.4 s the lines still had its two groups, besides `max_rows` others, and its error.
In an outage, a new focus was not shown at all, though a focus is promised to be shown always.

**Found by.** The fault suite.

**Cause.** An answer was made once for each round, and lines repeated it. It could not be made again meanwhile, since the totals then hold part of the next round.

**Fix.** A grouped query keeps a copy of its last round's totals. Before a line is sent whose answer is for another focus, it is made again from that. The groups that would be shown with no
focus have the same bounds under any, so nothing narrows.

**Test.** In `tests/defects/test_intervals.py`: `test_a_new_focus_is_shown_while_a_round_is_held_up`.

**Cost.** That copy, in each round, which is outside the coordinator's budget for totals. So it is made only of totals of up to 8 MiB, which is tens of thousands of groups. With more, a new focus is still shown from the next round.

**Who tried to break it.** A tester who did not write it set, ended and respelled a focus in an outage, for nine queries, with and without groups read ahead: medians, extremes, distinct keys, `CORR`, `HAVING` and `LIMIT`, and aligned, shuffled and left joins. Each change was shown within two lines, and no other bound moved.
