# A running query outlived a REVOKE

Part of W33. Found by reading the manual, which admitted it.

**How it showed.** A long query went on to its exact answer after its reader had lost the table.

**Cause.** It was authorised only when it was planned.

**Fix.** Twice a second a running query looks whether grants or views have changed. If so it is planned again with no rows, and a refusal ends it. A cursor whose rows are already computed, a change, and the export of a table go on.

**Test.** `test_a_revoke_ends_the_running_queries_of_that_table_and_no_others`.

**Cost.** A timer for each running query, and one plan with no rows for each at a change of grants.
