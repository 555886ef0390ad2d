# A dimension was taken for a picked list

**Found by.** [The run on 40 machines](../checks/forty-machines-under-faults.md). It is a regression of [the fix of JR06](intervals-on-one-deal.md).

**How it showed.** The headline query took 6.4 core-s where `9b80bfc7` takes 1.1, from the first small load on. The cluster gave 10 answers a second for 31, and needed 52 s to recover from a power cut for 16. No answer was wrong.

**Cause.** A query is scattered if it joins a table that has rows for under nine tenths of a column's values. That count was the planner's guess, which adds up the segments' counts if a key seldom repeats within one, and is then
bounded only by the keys' range. The generator's keys have no gaps, so the guess was right until a small load brought a key far outside that range. Most real keys have gaps.

**A wrong guess.** The same fix made intervals 6% wider, and the second round did read twice as far. A profile showed the scattered pieces.

**Fix.** Where the guess is over 1.4 times the table's sketch, the sketch decides (`values_of` in plan/online/naming.rs).

On the same machines the headline then took 1.45 core-s. [Most of the other two gaps stayed](half-the-answers-on-forty-machines.md), so they have another cause too.

**Test.** tests/defects/test_far_keys.py.

**Cost.** The sketch is rough. So with such keys a list of over about two thirds of the values counts as a dimension.
