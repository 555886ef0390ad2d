# JS08: side files pass their budget after updates

**Found by.** A model tester of the limits, on one host.

**How it showed.** Under `--projection-budget 30`, they took about as much as their table after three `UPDATE`s.

**Cause.** The budget is a share of all a worker's files, and those include earlier versions.

**Test.** tests/defects/test_limits.py, `JS08`.

**Open.**
