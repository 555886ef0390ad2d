# The embedded cluster could undo a load for only 10 s

**How it showed.** The manual gives 15 minutes.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** It was started with `--history-seconds=10`, to free its disk sooner.

**Fix.** A new embedded cluster keeps the usual history.

**Test.** `test_the_embedded_cluster_keeps_the_usual_history` in `tests/defects`.

**Cost.** The files of a dropped or replaced table stay until the cluster has run for 15 minutes more.

**Who tried to break it.** A second engineer, who did not write it, undid a replacement after 45 s and three more commands. It worked.
