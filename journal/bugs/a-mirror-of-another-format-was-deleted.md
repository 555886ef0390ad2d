# A worker deleted a mirror of another format

**How it showed.** One start of the workers with the wrong release left the embedded catalog as the only copy.

**Found by.** A tester of the operator's tools. No such release was at hand, so they wrote another number into the records.

**Cause.** The number of the format has no checksum, so another was taken for damage.

**Fix.** It may still be damage, so the worker begins its mirror again. But it moves the old one to `catalog.other-format`.

**Test.** `test_a_worker_keeps_a_mirror_of_another_format` in `tests/defects/test_operations.py`.

**Cost.** That folder stays until an operator removes it.

**Who tried to break it.** A second engineer, who did not write it, changed the number in all records and in one. The worker started and took loads each time. But a second mismatch deleted
the mirror that the first had kept aside.
A second one now goes beside the first, as the test shows.

A second engineer, who did not write it, made three mismatches in a row. All three mirrors were kept, and the worker took loads.
