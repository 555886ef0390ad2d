# The first full run of the merge, at 217e0f68

`make test` ran once, in a clean clone on 32 quiet cores, and took 29 minutes. Every step passed but `test-defects`, where 2 of 2,513 cases failed. So the merge has not landed.

| Test | How it failed | What is known |
|---|---|---|
| `test_stored_order.py::test_a_large_table_with_a_key` | After the backfill, 14 of 20 intervals held, at line 84. The report does not say for which of the two measures. | **Not diagnosed.** Chance alone gives so few about once in 3,000. The same load and `UPDATE`, without the test's earlier steps, held in 60 of 60 first intervals of `COUNT(*)`, and in 405 of 420 of `COUNT(DISTINCT id)`, over seven loads. Try it next with those steps, and under `--layout auto` while the table is being dealt. |
| `test_large_samples.py::test_short_strides_cover_*` | No run gave an interval that it counts. | Its target was moved from 13% to 0.13% in the merge, and it was not run again. The query probably ends exact in its second round now. It needs a form as strict that reaches strides, checked by somebody else. |

## What is left before it lands

- Those two tests.
- The commits after 217e0f68, which were never built or tested: a feed refuses a deletion of a row that it would take for another, and a load that added columns under an earlier release can be undone. The manual already describes both.
- A feed can still lose a row under a deferred constraint: see "Lost rows" in [the known issues](../../docs/known-issues.md).
- The outside cases of defects were run in parts, on earlier builds, and never whole. Coverage under faults was not run. The checker of promises ran on a lightly optimised build of 370ceaf7.
- Outside UTC, JDBC reads an earlier release's instants hours off (W11). The growth work refused them, and the merge kept the other side's choice. A refusal would end this wrong answer.
- Nobody else has checked the move of QG02's test, the new fault test `test_a_batch_that_ends_in_a_change_by_key_*`, or four tests of files: `update_preimage`, `workbook_with`, the console's list of views, and `as_saved::assert_same`.

## Speed

The mix misses its target: see [the check of the merge](the-check-of-the-merge.md), and the leads in [the sampler's entry](../one-engine/sampler.md).

## How the work went

Six checkouts that each rebuilt after every change to `sql` kept the load average between 60 and 135, and a rebuild took four to six minutes. One shared build of the trunk would have served those who only ran tests.
