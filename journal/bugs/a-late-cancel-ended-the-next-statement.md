# A cancel that waited for a paused coordinator ended the next statement

**How it showed.** A PostgreSQL cancel was passed on to the connection's coordinator, which was paused. Its client was let go after a second and sent another statement, which failed as cancelled. After a longer pause the cancel was lost, and its own statement ran on.

**Found by.** A tester who tried to break [the fix that caused it](a-cancel-behind-a-load-balancer.md).

**Cause.** A cancel names only a connection, and was sent once, with nothing to say how old it was.

**Fix.** It is passed on in two steps (`query/interrupts.rs`). The first asks for the number and age of the connection's latest exchange. The second ends that exchange, and is sent only if it began before the client was let go.
Neither can do harm by being late, so they are repeated for up to ten minutes while that coordinator is silent.

**Test.** `test_a_cancel_that_is_passed_on_to_a_paused_*` in `tests/defects/test_edges.py`.

**Cost.** Two requests between coordinators take the place of one, so a cancel is not passed between this release and an earlier one. Only 256 cancels wait for over a second, since any stranger can send one.
A statement that the paused coordinator had not yet read is spared too.

**Who tried to break it.** A second engineer, who did not write it, cancelled with a wrong secret, 400 times just before a statement, with the connection's coordinator paused for up to 7 s, with a third paused or dead, and after 1,200 strangers' cancels. No wrong statement ended. A cancel was lost in two cases. One is new: the coordinator that passes it on is paused too, while the first answer waits for it. In the other, a dead coordinator let [strangers' cancels keep all 256 places](strangers-cancels-took-every-place.md), and the connection's own was then paused.
An answer that was long on its way is now asked for again: `test_a_cancel_outlasts_a_pause_*`.

A second engineer, who did not write it, paused the coordinator that passes it on for 0.15, 1 and 6 s. Each cancel ended its statement, and a statement that began during such a pause was spared.
