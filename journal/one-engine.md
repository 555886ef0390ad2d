# One engine, from two forks

## The problem

The product had forked at `a220714`. *Main* had four rounds of fixes on the slow design. *The growth work*, `07c3d5eb`, had masks, side files, keys,
schemas, zones and the fast scan, and none of those fixes. Side by side, main took 2.3 times its CPU on the mix, and over four times on one wide table.
Whatever was built on either would have had to be built again.

## The method

**One merge, with `a220714` as its base.** The growth work is one squashed commit, and its codes of errors and its stored rows cut across every crate, so no
piece of it builds alone and there was nothing to port. It is also an ancestor of main, which had reverted it, so a plain `git merge` does nothing.
The merge had 614 conflicts in 220 files.

1. Two *maps* were first read from the code, one of the writes and one of the reads. They marked about 45 places that would compile and be wrong.
2. The shared types were settled: the codes, the marks of timestamps, the catalog's changes, and the numbers of the formats. Catalog 18 and protocol 17 follow both sides'.
3. Six owners, all models, each resolved their own folders in one tree. The crates were compiled from the lowest up.
4. Each owner then ran both sides' tests of their part. Each marked place got a test, or a line that says why it has none.

Where both sides had built a thing, one was kept and the other deleted. The manual starts from the growth work's, with main's promises, limits and upgrade steps.

## What each side lost

| Subject | Main lost | The growth work lost |
|---|---|---|
| [The catalog and backups](one-engine/catalog-and-backups.md) | Its constants for errors. | Its history of versions, its restore in one pass, and its catalog 16, which does not open |
| [Transactions and writers](one-engine/transactions.md) | Its search for a correction's rows, and rewriting a table to change its columns | Committing each statement at once, and taking it back |
| [Retention](one-engine/retention.md) | Its check of rights at the commit, for one that knows grants | Counting from the newest row |
| [Loads and copies](one-engine/loads-and-copies.md) | Its `inspect`, and rewriting segments to add a load's columns | Its watch on stuck disks, and a separate `ALTER` before a load |
| [The sampler](one-engine/sampler.md) | Index lookups, and ranges in a keyless segment that has had a `DELETE` | Its tests of the data, and with them cheap ranges in a keyed table that is not dealt |
| [SQL and protocols](one-engine/sql-and-protocols.md) | Its message for a column that is not grouped | Its marks of instants, its types of parameters, its `EXISTS` as a value, and any name for the database |
| [Files and the console](one-engine/files.md) | | Its totals and versions in CSV, printing a sheet as CSV, and `GET /v1/views` |

Each of those files says what was deleted, what became of each marked place, and where the maps were wrong.
[The results](../docs/performance.md) are still the growth work's, from before the sampler changed.
