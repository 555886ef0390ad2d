# A small projection was made and dropped again and again

**How it showed.** In one run of `rush`, a projection of two columns was made, and dropped 1 to 3 s later, 11 times in 160 s.

**Found by.** The checker of promises, after [the fix](the-busiest-projection-was-dropped.md) that has the least missed projection go first.

**Cause.** The budget is a share of the tables, and moves with every load, compaction and dropped table. A projection that only just fits went whenever it dipped, and nothing kept the advisor from making it
again 5 s later. A script with such a budget shows just that. That it is what happened in that run is an inference.

**Fix.** One that has outgrown the budget twice waits 5 minutes before it is made again, and then 20, 60 and 240. So does any that is wider.

**Test.** `a_budget_that_wavers_*` in `projection/advisor.rs`.

**Cost.** Its queries read the tables for that long, even if the budget has grown for good. A new leader forgets the pauses.

**Who tried to break it.** A tester who did not write it made a real cluster's budget waver by loading and dropping a table. The projection came back in 9 s after its first
eviction, and in 306 s after its second. All 346 answers meanwhile were DuckDB's.
