# A load failed after its rows had gone in

**How it showed.** With its output piped to a reader that had left, `ballpark load` stored its rows and exited 101, so a script
would load them again.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** `println!` panics on a broken pipe. L43 mended only `query`.

**Fix.** The client's commands carry on when their messages cannot be written.

**Test.** `test_L43_nor_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, ran eight commands into a closed pipe and into a full disk. [One](a-change-with-a-full-output.md) failed after it had happened.
