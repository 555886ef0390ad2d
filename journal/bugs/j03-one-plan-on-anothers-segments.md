# J03: one plan was run on another's segments

**How it showed.** A query turned to a projection, its client was cut off for a second, and its two sums came back swapped, marked exact.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** When the client came back, the query was taken up on its first plan. It kept the layouts of the second, which were known only by the numbers of
their inputs. A pilot could be given the layout of the informed plan in the same way.

**Fix.** Layouts belong to one run of one plan, and end with it. A query keeps the plan that it has turned to, and changes plan and snapshot in one step.
A layout also says which tables it is of, and a worker refuses a task whose plan has others.

**Test.** `test_J03_*` in `tests/defects/test_joins.py`.

**Cost.** Sixteen bytes in each task.

**Who tried to break it.** A second engineer, who did not write it, began a plain and a nested query while their projection was being built, resumed them once it was, and dropped it under them and their tokens. All equalled DuckDB. No client was cut off.
