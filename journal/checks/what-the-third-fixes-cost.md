# What the third bug fixes cost

Before: `a220714`. After: `6c45d11f`.

**The cost is unknown: this check produced no figures.** It began late, and both commits were built at once with `make build`,
on a virtual machine with 32 AMD EPYC cores and 128 GiB. The builds were stopped after the 10 minutes that were left for them,
while still compiling Ballpark's own crates. No timed run began.

[The last check](what-the-second-fixes-cost.md) compared `1208fcb3` with `a220714`. At 100 million events, the acceptance mix took 2.73 times
the CPU to be usable, and 2.07 times to be exact. Those ratios have not been checked for `6c45d11f`.

## Not measured

The third fixes changed these paths. None was timed, on small inputs or large:

- Loading many small CSV files, a large one with whole numbers, and JSON with spaced lists.
- `INSERT ... SELECT` into a `DOUBLE`.
- The latency of a tiny query and of a one-row `INSERT` over HTTP.
- A scan that groups or filters texts, and a join.
- An exact window over whole partitions, and an exact percentile.
- The acceptance mix.
