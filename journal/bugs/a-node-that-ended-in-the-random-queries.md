# N16: a node ended with no line in its log

**Found by.** Two runs of the Rust tests on a starved host.

**How it showed.** In `random_queries_equal_duckdb`, at a load average of about 300, a node's process was gone when its CPU time was read. The kernel logged no fault and no kill for memory, and the cluster's logs went with its folder.
Later a worker of `dealt::by_value::small_steps` ended with no line in its log. Neither came again.

**The cause is not known.** These were read, and none is shown:

| Candidate | |
|---|---|
| [A thread that is detached as it ends](a-thread-that-was-detached-as-it-ended.md) | The pools' threads and a sandbox's watcher cannot end that soon. The kernel would also have logged it. |
| SIGBUS outside a mapped segment | The kernel does not log that, and the node did not. |
| A signal from another program | That host's process ids wrap at 32,768, and a signal to a thread's id reaches its whole process. Several tests signal an id that they recorded earlier. |
| A coordinator's work that returned | It would have ended with status 0 and no line. No such return was found. |

**Fix.** Each of those now leaves a line. A node logs `ended by` and the signal, with its sender or the faulting address. Work that ends unasked is an error.
SIGKILL cannot be caught, so `ballpark cluster` logs it at the node's next start, as systemd does at once. A Rust test that finds a node gone shows the end of its log.

**Test.** `tests/defects/test_last_lines.py`.

**Cost.** None.
