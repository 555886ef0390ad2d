# A replay gave a partner another fraction

Brought by the fix of AA01. Found by `make test`.

**How it showed.** A focused query that was resumed reported 8.990% of its partner, where it had reported 8.988%.

**Cause.** A batch of cells may hold many pairs. A large key is read with another pair than its cell, so whether a visit met it, and counted its partners, depended on how the pairs were batched.

**Fix.** The partners in a cell that has such rows count with the last visit.

**Test.** `focus::a_replay_repeats_any_update_in_a_few_rounds`, unchanged.

**Cost.** A focused, aligned join searches its driver's cells once more. It was not timed.
