# JM01, JN01, JN05, JN02: a cut between workers stopped queries

**Found by.** A model tester of partial cuts.

**How it showed.** The coordinator reached every worker. With the three holders of a table's small masks cut from the rest, one `UPDATE` left every query of that table at 0% until the cut healed (JM01). Joins to a small table hung likewise (JN01), or fell back only after half a minute (JN05). They said `running` meanwhile (JN02), and took the turns of other tables' queries. A cut between the only two zones failed every write, and copies could not be moved across one.

**Cause.** A segment's holder must fetch its masks and partners itself, even for a coordinator that runs the query alone. The time before a fallback counted only while an item had no attempt, which is seldom while hedges overlap.

**Fix.** [A worker's broken link goes through a coordinator](../detours.md). Where none can carry it, an item is stranded once every holder has failed it, whatever is still out. An exact-only query then says `waiting`, and gives up its turn when it has nothing left to try.

**Cost.** The node protocol is 19. In a cut, the coordinators carry what the workers would have sent each other.

**Left.** If the workers cannot open a connection to any coordinator either, a query that needs a mask or a partner from beyond the cut waits, and can take over 3 s to say so.

**Test.** tests/defects/test_cuts_between_workers.py, by those ids; tests/defects/test_detours.py; and the fault scenario `among_workers`.
