# A node that ended in the random queries

**How it showed.** At `58ac2431`, `random_queries_equal_duckdb` failed once in world 0 with `ESRCH`: a node's process was gone when its CPU time was read.
The load average was about 300, other suites ran beside it, and at times under a fifth of the memory was free. The cluster's logs went with its folder.

**Not diagnosed.** The kernel logged no fault and no kill for memory. The whole test passed when run again, and that world four times more.
On nodes of 600 MiB one of its queries was refused for memory, and no node ended.

**To try next.** Have `Cluster::cpu` name the node and show the end of its log.
