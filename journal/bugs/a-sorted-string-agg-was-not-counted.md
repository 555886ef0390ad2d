# A sorted STRING_AGG was refused for memory, now and then

**How it showed.** `test_Q08_sets_of_rows_*` failed once in a full run, with `out_of_memory`, on `string_agg(s, ',' ORDER BY x DESC)` over 100,000 groups of two short texts, with 512 MiB for each node.
It had passed on the same files before.

**Cause.** By reading: DataFusion hands on each group's state as a list of texts and a list of structs, which are about ten allocations. It makes those for all its groups at once, and counts none of them.
So the query lay near the node's limit, and the order of its threads decided. The failure itself was not made to happen again.

**Fix.** `exact/physical/string_agg.rs` keeps each text beside its sort keys in Arrow's row format, counts them, and hands a group on as one string of bytes. It needs no sort of its input.
The casts that spared DataFusion's accumulator the views are gone.

**Rejected.** More memory for the test, which would have hidden it.

**Tests.** That one, unchanged, and `test_lists_of_texts_are_sorted_across_workers_*`.
