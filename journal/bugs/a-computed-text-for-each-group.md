# A computed text was copied for each group, and took a worker past its memory

**Found by.** `greedy::no_query_takes_a_node_down`, on 12 cores. It had passed on 32, and its query kept within the limit on 4.

**How it showed.** `SELECT CASE WHEN k > 0 THEN '<4,000 letters>' END, id, COUNT(*) FROM t GROUP BY 1, 2` took workers of 1,024 MiB to 2,670, every time.

**Cause.** A text that is computed from one column travels as a code, and is spelled out when a task's groups are packed. A stored text is a view, which costs nothing to repeat.
This one was no view, so it was copied for each group, over a gigabyte at once, and nothing had asked whether there was room. Why the cores matter was not traced; they decide how much a task reads.

**Fix.** `spell_out` in `execute/dictionary` asks for those bytes first. The rounds then give way to the exact-only path. The same workers peak at 360 to 450 MiB.

**Test.** That one, unchanged, under `taskset -c 0-11`. None shows it on every machine.
