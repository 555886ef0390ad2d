# KF03: the replies to a reader's statements filled the catalog

**Found by.** A model tester of the fixes of statement ids. The last release does not have it.

**How it showed.** A reader sent `DROP TABLE IF EXISTS` of names of 100 kB, each under an id. None was held back, and each added 100 kB to the catalog, which keeps it for good.

**Promise.** What a reader adds to the catalog is rationed, to 1 MiB at once and then 2 KiB a second (docs/http.md).

**Cause.** A statement's record has its reply, which has the name. `commit_nothing` in crates/write/src/commit.rs charges only for the id.

**Fix.** Open.

**Test.** `KF03` in tests/defects/test_fixes_of_ids.py.
