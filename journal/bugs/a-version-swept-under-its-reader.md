# A full disk swept an earlier version under a running query

**How it showed.** An `AT` query failed with `snapshot_gone` once the disks were down to their reserve.

**Found by.** A model tester of the operator's tools (KC04).

**Cause.** The sweep spared a reader's forgotten version only while there was room, as it does for the notes of absent coordinators.

**Fix.** It spares it in any case.

**Test.** `KC04` in tests/defects/test_upkeep_and_restores.py.

**Cost.** Such a query holds that room until it ends.
