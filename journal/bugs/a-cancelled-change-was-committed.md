# A change was reported as cancelled, and was committed

**The problem.** Esc near the end of an `UPDATE` showed "Cancelled" for a committed change, 4 times in 40. With the commit held open, the terminal,
`DELETE /v1/query/ID`, a PostgreSQL cancel and `query_history` said the same every time.

**Cause.** There were two. The coordinator let a cancel drop a statement at any point, also after its catalog entry was written. And our own clients cancelled by closing the connection,
and then made up the state themselves.

**Options.**

| Option | |
|---|---|
| Say "it may have taken effect" after every cancel | True, but nearly every cancel comes in time, and its user would have to look anyway. Not built. |
| Undo the change | Others may have read it, and an `UPDATE` cannot be undone. Not built. |
| **Let the cancel and the commit exclude each other** | `Cancellation` settles it under one lock. Clients send the cancel as a request, and keep the stream open. |

A cancel that is refused is not remembered, even if the commit then meets a conflict and is tried again. Otherwise an operator who was told "too late" could be wrong.

Python cannot go on reading a stream that `KeyboardInterrupt` has broken in the middle of a frame. So it repeats the cancel until the answer is `committed`, and a coordinator remembers its last 4,096 changes for that.

**Test.** `tests/clients/test_cancelled_changes.py`. With the workers paused, a `DELETE` of every row commits and then waits to be mirrored, which holds the race open.
