# A crash, or a lost disk, lost rows of the query history

**Found by.** A reading of the manual, which admitted it (W05).

**How it showed.** A query that was running when its coordinator was killed never had a row. Nor had those of the last quarter second, or of the last ten minutes if the disk was lost too.

**Cause.** A row was made when its action ended, written a quarter of a second later, and kept on one disk until it was loaded.

**Fix.** Beginnings are written too, and after a crash those with no end become rows. Lines are written at once, and only their sync waits. Each second, two workers extend their copies of the open file.
A copy is a beginning of its file, so the receipts tell how many of a longer one's rows are in the table already.
Loading every few seconds, or stashing in the catalog, was weighed: either makes a new version of the catalog that often.

**What is left.** The last 5 ms in a crash, a quarter of a second in a power cut, and with the disk about a second and the actions under way. To close that, every query would have to wait for two disks before it starts, and one sick disk must stop nothing.

**Test.** tests/defects/test_query_history.py.

**Cost.** Each statement is written twice on the coordinator, and once on each of two workers, which sync once a second while queries come. Before the table is read, each worker is asked for its copies. The node protocol is 14.

**Weighed again, and not built.** A change could wait until its beginning is on a worker. Copies hold only ended rows, so that takes a second kind of copy and its recovery, and a further sync for each change.
It would not save a query under way, which is what `test_W05_*` shows. A change of a table does have its user and its time in the catalog, and so in `DESCRIBE HISTORY`.

**Why it stays open.** With the coordinator's disk gone, a row can only come from another machine. So that machine must have heard before the action began, and the action must wait for it: in `test_W05_*`, for a worker that is paused.
A query that waits for a second machine fails the promise that it ends wherever a copy of its rows is in reach, and one that waits only for a while loses its row in the same test. Sending beginnings without waiting would narrow the loss to a second, and was not built.
