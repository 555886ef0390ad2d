# `cluster up` failed on a healthy cluster that logged only warnings

**How it showed.** It waited 30 s, and said that a node had been asked to stop.

**Found by.** A tester of the catalog's fixes.

**Cause.** [It took](up-after-a-stop.md) an earlier process's last line for this one's.

**Fix.** That line has the process's id.

**Test.** `test_up_takes_no_node_for_stopping_*` in tests/defects/test_catalog.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it ran `up`, `restart` and `down` in turn with only warnings logged. All seven commands went through.
