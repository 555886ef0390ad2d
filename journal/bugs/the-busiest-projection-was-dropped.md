# The projection that most queries read was dropped for a small one

**How it showed.** In `rush` with seed 7919, it went a second after a projection of two columns was made. The next took 225 s to build, and the p99 to a usable answer was 12 s.

**Found by.** The checker of promises, by the fault suite.

**Cause.** When the projections outgrew their budget, the last in the advisor's order went, whatever was lost. One that did not serve every wish for its table came last, so a single new column was enough.

**Fix.** Those go first whose wishes are worth least, whether or not they are being asked just now. A new one is then weighed against all that it displaces besides.

**Test.** `when_the_budget_shrinks_the_projection_goes_that_is_least_missed` and `a_lull_does_not_make_a_projection_the_least_missed`, in `projection/advisor.rs`.

**Cost.** None.

**What is left.** At `1b2a36c`, on six crowded cores, that run of `rush` dropped no projection, but **still failed `usable_in_time`**, with a p99 of 20 s. Its first build took some four minutes behind the analysts,
and 916 of the 928 waits over 5 s began in the first five. From then on the median was 0.2 to 0.4 s.
On two cores, a build of 4 million rows took 5.5 s alone and 23 s behind twelve analysts who left no time free. So it gets about a quarter of the cores, and nothing is stuck. To give it more is to take that
from analysts who are already late, and that has not been tried. No cheap test can show it: what fails is a p99 over thousands of queries, on tables that take minutes to lay out, and only `rush` has those.

At `db6cedf` that run passed, but a projection of two columns was made, and dropped 1 to 3 s later, 11 times in 160 s. Each time costs a small build and two entries in the catalog.
[That is mended](a-projection-made-again-and-again.md).

**Who tried to break it.** A tester who did not write it shrank the budget of a real cluster by dropping tables. The large projection stayed while it was being asked. After a lull of 7 s it went for a small one, and was then built again, which had not happened before this fix. That is mended: wishes count whether or not they are being asked.
