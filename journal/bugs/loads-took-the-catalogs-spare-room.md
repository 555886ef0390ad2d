# OB03: loads took the room that frees the catalog's disk

**How it showed.** With only the embedded catalog's disk full, loads went on for a while and then ended with `outcome_unknown`. No table could be dropped, and no coordinator could start.

**Found by.** A model tester of the operator's tools.

**Cause.** Any entry could borrow from the spare room.

**Fix.** Once a quarter of it is gone, changes that only add are refused with `disk_full`.

**Test.** tests/defects/test_full_catalog.py.

**What is left.** The spare holds bytes and no inodes (OB04), and nothing is set aside for etcd (OB05). Corrections and transactions may still use it up.
