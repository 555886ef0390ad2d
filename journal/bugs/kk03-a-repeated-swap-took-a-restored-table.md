# KK03: a swap that was sent again took a restored table away

**Found by.** A model tester of the fixes to rights, restores, `sync` and links.

**How it showed.** A job made `t_new`, renamed `t` to `t_old` and `t_new` to `t`, and dropped `t_old`, each under an id. Then `t` was dropped and restored from an earlier backup. The job was sent again. All four statements succeeded, and there was no table `t`.

**Promise.** The id of a `DROP` or an `ALTER` stays used for good (docs/http.md).

**Cause.** The fix of [KI01](ki01-a-restored-table-kept-later-statement-ids.md) frees every id whose subject is `t`, except a `DROP`'s (`Statements::restore` in crates/catalog/src/statements.rs). So the renaming of `t` runs again, and that of `t_new` does not.

**Fix.** A restore leaves the id of a renaming used, as it does that of a `DROP`.

**Test.** `KK03` in tests/defects/test_restores_syncs_and_links.py. Its control makes no restore. It passes on 242eba6c.
