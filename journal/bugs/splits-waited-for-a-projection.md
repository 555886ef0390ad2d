# Nothing was split while a projection's partner kept changing

**How it showed.** After a `grow`, no segment was split for as long as a small partner was being updated. It is probably the wait of over 60 s that an earlier check saw once (N19).

**Found by.** A model tester of the operator's tools (JO18).

**Cause.** Compaction waits for a projection that has yet to take a segment in. Each `UPDATE` of the partner empties the projection, so every segment was always awaited.

**Fix.** A split waits only for a build that has got somewhere, as a purge does.

**Test.** `JO18` in tests/defects/test_kept_and_restored.py.

**Cost.** A build that has only just begun starts again after a split.
