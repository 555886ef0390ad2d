# H06: a very wide `SELECT *` was planned past its timeout

**How it showed.** `SELECT *` over twenty tables of 500 columns kept a thread for 13 s after its timeout of 1 s.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A profile shows DataFusion spelling out the name of each column of a select list again for each later one, in a search for UNNEST. That loop calls
nothing of ours, so it cannot be interrupted.

**Fix.** A `*` over several tables is held to 1,664 columns, as in PostgreSQL (`sql/stars.rs`). Our own count of a plan's size
can be interrupted at each column. A single table of 10,000 columns was then still planned for 10 to 16 s. Only a change to DataFusion would shorten that loop,
so one table's `*` is held to the 2,500 columns that a select list may name. Its owner names them, or exports the table, which needs no plan.

**Test.** `test_the_widest_select_stops_being_planned_at_its_timeout` in `tests/defects/test_types.py`. It asked for `timeout` of the 10,000 columns, and now asks for
`too_large` of those, and for a timeout or an answer of the widest that is let in. Both must leave the cores as idle, as soon, as before. The single table is in
`test_a_select_of_the_widest_table_*`, which was expected to fail while it asked for `timeout`, and now asks for `too_large` and the same idle cores.

**Cost.** A `*` of between 1,664 and 10,000 columns from several tables is refused, and so is one of over 2,500 from one table, which used to be answered slowly.

**Who tried to break it.** A third engineer, who did not write it, sent eleven more wide queries, with repeated stars, EXCLUDE, subqueries and joins in
parentheses. Each was refused within 0.3 s. The tables of a semi join count toward the limit, though `*` does not stand for them. The limit was at first 2,500.
Those took 1.3 s of CPU, which outlasted the test's allowance on a crowded machine, so it was lowered, and the test's widest case with it.
A tester then found a `*` of 1,664 columns answered, and one of 1,665 refused. So is a wider one under `EXISTS`.
