# JC21, JW14: a change that had landed, or yet would, was reported as refused

**Found by.** Model testers of the clients and of the writes. A model's review of the design had inferred the second, by a full disk.

**How it showed.** A `COPY` whose coordinator was cut off after its commit failed with the advice to send it again under its id, which it lacks. An upsert whose offer had no reply failed with
`unauthenticated`, and then went in.

**Cause.** Loads were ended for a cut without a look at whether their commit had begun. An amendment took any refusal of its second offer to show that the catalog had gone past the first.
That holds for a conflict, and not for a token or a full disk.

**Fix.** Any load that a cut or its coordinator's disk ends during its commit fails with `outcome_unknown`. Amendments share the guard that loads had, `Delivery::unless_in_doubt`.
Files now count as offered before the commit, so one that is dropped half way cannot have them cleared away. No caller did that yet.

**Test.** `test_JC21_*` and `test_JW14_*`. The full disk takes the same line of code, and has no test of its own.

**Cost.** A load with an id now ends with `outcome_unknown` where it ended with `cut_off`. Both are transient.
