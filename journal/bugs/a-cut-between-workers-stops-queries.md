# JM01, JN01, JN05, JN02: a cut between workers stops queries

**Found by.** A model tester of partial cuts.

**How it showed.** The coordinator reached every worker. With the three holders of a table's small masks cut from the rest, one `UPDATE` left every query of that table at 0% until the cut healed (JM01). Joins to a small table hung likewise (JN01), or fell back only after half a minute (JN05). They said `running` meanwhile (JN02), and took the turns of other tables' queries.

**Cause.** A segment's holder must fetch its masks and partners itself, even for a coordinator that runs the query alone. The time before a fallback counts only while an item has no attempt, which is seldom while hedges overlap.

**Test.** tests/defects/test_cuts_between_workers.py, by those ids.

**Open.**
