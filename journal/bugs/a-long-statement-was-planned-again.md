# A long statement was planned again after its end

**How it showed.** `test_H06_a_cancel_stops_the_planning` failed now and then, with a quarter of a core in use 2 s after the client had left.

**Found by.** The full suite, on a machine that plans that list in just about the 2 s for which the client stays.

**Cause.** A query that has run is planned once more within a second, to learn which projections it wishes for. That took another 1.3 s, which no cancel reaches.

**Fix.** A statement of over 32 KiB is not studied. Shorter ones are still planned again, up to 32 in a second.

**Test.** `test_a_long_statement_is_not_planned_again_*` in `tests/defects/test_liveness.py`. `test_H06_*` is unchanged.

**Cost.** Such a statement gets no projection made for it.

**Who tried to break it.** A tester who did not write it found that [short statements can be as slow](cancelled-statements-were-planned-again.md). The limit has been 256 KiB since.
