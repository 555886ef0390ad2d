# D10: a new worker founded a cluster while every disk that knew better was down

**How it showed.** The catalog and the coordinator's folder were lost, the old workers were down, and a new one came. The cluster
served, with no tables, and would have taken loads. So it did on a catalog that was rolled back to before its first worker.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [The first fix](d10-founding-unasked.md) took silence for proof that there had been no cluster. No disk in reach can tell the two apart.

**Fix.** Only the operator can. A catalog with no workers serves only with `--new-cluster`, or on the word of a coordinator that is serving.
Otherwise it waits, and names both ways out. `ballpark cluster` sees every node's folder, running or not, and gives the flag only if none knows of any data.

**Test.** `test_no_cluster_is_founded_unasked_*` and `test_D10_*` in tests/defects/test_catalog.py.

**Cost.** A cluster on separate machines takes one more step to set up, which deploy/README.md gives. An operator who leaves the flag on
loses this protection, and is warned at each start.

**Who tried to break it.** A tester who did not write it removed the catalog and the folders of both coordinators and a worker, and started only those.
Nothing was founded, and the rows came back with the other workers. Another found that [a moved folder](a-copied-cluster.md) was taken for a new cluster.
