# No wall clock is trusted

**The problem.** Each entry of the log carried its writer's wall time, and the leader of upkeep folded away those that looked old. The scenario `clocks` shows both failures at `8cd8b4f`.
One load while a clock was a day fast kept everything after it for a day, since entries were aged in order. And an hour's jump on the leader made a token that was seconds old fail with `snapshot_gone`.

| Option | |
|---|---|
| Ignore times that lie in the future | Mends the first, and not the second. |
| Need both the wall clock and a steady one to agree | Mends the second, and not the first. |
| A clock of the log's own, which each writer advances | A coordinator that has just started lags behind one that has not. Its entries would look old as soon as they were written. |
| Only how long this coordinator has known each version | Safe. But a leader that restarts more often than the history is long would never free anything. |
| **That, and each entry says how long its writer had known the one before** | Sums of those are lower bounds too, and they outlast a restart. A coordinator that does not lead steps in at twice the age. |

Every error is now on the side of keeping files. The price is that time in which nothing was written is forgotten when every coordinator restarts.

## Its relatives

| Where | What a jump did | Now |
|---|---|---|
| A task's priority was the wall time of asking | One coordinator's queries went ahead of all others on every worker, or behind them. | It is sent as an age. |
| A token's age decided its place, and when it got a turn | Likewise. | The wall clock may add at most 10 s to the age at its last round. |
| A cached file's time | One that was stamped ahead outlasted those in use. | It counts as that far from now. |

An age changes between measuring a message and writing it. As a variable-length integer, it now and then outgrew its buffer, which failed four tests of 110. It has a fixed width.
