# A removal that had timed out took a later version's file

**Found by.** A model tester of the operator's tools.

**How it showed.** A removal was sent again and succeeded. The first request arrived after the next backup had written that file again (JO08).

**Cause.** The notice of the removal was withdrawn after any success.

**Fix.** The layer under the stores' client counts the removals that end in a timeout, a broken connection or a server's error. If there was one, the notice stays, and later backups keep spares.

**Test.** `JO08` in tests/defects/test_kept_and_restored.py.

**Cost.** Each such notice costs later backups one read, until it is deleted.
