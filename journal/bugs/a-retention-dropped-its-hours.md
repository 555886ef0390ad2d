# KA02: a retention dropped its odd hours

**Found by.** A model tester of the core, by reading the code.

**How it showed.** Under `retention = '47 hours'`, rows that were 25 hours older than the counted day were deleted. With 48 hours they stayed.

**Promise.** A retention deletes only rows that are older than its interval.

**Cause.** `Rule::limit`, in `write/correct/jumps`, subtracts the interval from a date, which cuts its hours down to whole days.

**Test.** tests/defects/test_overtaken_sources.py, `KA02`.

**Fix.** `Rule::limit` rounds the interval up to whole days, so a day is kept if any of it is within the retention.

**Cost.** Such a retention keeps up to a day more than it did.
