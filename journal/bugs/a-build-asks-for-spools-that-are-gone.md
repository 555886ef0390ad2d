# A build went on asking for spools that are gone

**How it showed.** In `rush` on seed 20707, a worker was wiped, and back within a second, while the first projection was being built. The build was begun again only 55 s later.

**Found by.** The fault suite, once.

**Cause.** From the log and the code: `first_loss` asks only whether the holder of a spool answers, and a worker that has restarted does. The builders then get `missing`, which is transient, and try 40 times.

**Fix.** A spool that is gone has a code of its own, at which `Delivery::gives_up_at` gives up. That run would have failed even so: 47 of its waits were over 5 s before the wipe, and 35 are allowed.

**Test.** `tests/defects/test_lost_spools.py`.

**Cost.** None.
