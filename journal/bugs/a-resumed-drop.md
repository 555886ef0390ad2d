# A DROP that was resumed was run again

**How it showed.** `DROP TABLE`, sent with its own `resume` token, dropped a newer table of that name. `CREATE TABLE`, `GRANT`, `REVOKE` and `ALTER USER` also ran twice. Ballpark's own clients resume no change.

**Found by.** The checker of promises.

**Cause.** The refusal was in the code that changes rows, which those statements never reach.

**Fix.** Every change is refused as soon as it is planned.

**Test.** `test_no_change_is_run_again_by_its_resume_token` in `tests/defects/test_drivers.py`.

**Cost.** A resumed `INSERT` gets the status 400, in place of a line that says `failed`.

**Who tried to break it.** A tester who did not write it resumed a `DROP` and an `INSERT` again. Both were refused, and the newer table stayed.
