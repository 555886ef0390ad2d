# A sort failed before it had taken a row

**How it showed.** Under faults and load, one window query in 650 failed with `out_of_memory` over the first 10 MiB of an `ExternalSorterMerge`. It fits alone.

**Found by.** A run of queries under faults and load.

**Cause.** A sort sets 10 MiB aside for its merge, and an operator was sure of only 8 while others held the rest.

**Fix.** It is sure of those 10.

**Test.** `a_sort_can_begin_though_others_hold_all_the_memory` in `crates/exact/src/node/budget.rs`.

**Cost.** Up to 2 MiB more for each stream of a sort.

**Who tried to break it.** A second engineer, who did not write it, ran some 40 windows, and sorts, with `--exact-memory=8`. None was refused its memory.
