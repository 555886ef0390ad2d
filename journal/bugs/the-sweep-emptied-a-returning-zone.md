# The sweep removed a returning zone's copies (KC07)

**Found by.** A model tester of the operator's tools.

**How it showed.** One of two zones was away for long enough that all copies were made again in the other. It returned with its files, and the sweep removed those that repair had yet to check and list. The other zone was then lost, and those rows with it. With the default history it takes a repair of over a minute: on slow disks, 800 of 2,048 files went.

**Promise.** With two zones, the loss of either loses no row.

**Cause.** `acquit` in crates/replication/src/upkeep/sweep.rs keeps an unlisted copy only until `is_sound`, which counts hosts and not zones. Meanwhile `status` can also say that every segment has all its copies.

**Test.** `test_KC07_*` in tests/defects/test_upkeep_and_restores.py. Its control has the default history, so that repair ends before the sweep begins.

**Fix.** An unlisted copy stays until the listed ones are in as many zones as they can be.

**Cost.** Such copies take their room for longer.
