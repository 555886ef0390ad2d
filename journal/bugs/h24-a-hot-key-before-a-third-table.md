# H24: a hot key's pairs were listed before a third table dropped them

**How it showed.** Two tables shared one hot key, and a third dropped nearly all of its 2 × 10¹⁰ pairs. With estimates there was no end in 30 s, and without, it took under a second.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A third table was joined to its neighbour first only if it had under 30,000 rows.

**Fix.** So is a larger one, if its filters or the range of its key show that it drops most of its neighbour's rows. The catalog has no counts of hot keys, so a
table that drops them in a way which no statistic shows still comes last. That query is slow, but does end, and a cancel stops it.

**Test.** `test_H24_*` in `tests/defects/test_liveness.py`.

**Cost.** Some joins of three tables have another order.

**Who tried to break it.** A second engineer, who did not write it, tried a third table whose statistics show nothing. That [had no end in 20 s](h24-a-hot-key-dropped-unforeseen.md).
