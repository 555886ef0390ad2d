# A `DELETE` of nothing lost to nobody

JW11. Found by a model tester of the writes.

**How it showed.** With a `statement_id` and no matching row, it failed with `conflict` every time, if its table had a projection.

**Cause.** The projections are not searched if nothing matches, but the commit wanted those searches to be current. The id made a commit necessary.

**Fix.** They are asked only if they were searched.

**Test.** `test_JW11_*`.

**Cost.** None.
