# One user's slow loads took every turn (RB13)

**How it showed.** On a coordinator of 1 GiB, four loads that trickled in held up another user's INSERT until they ended.

**Found by.** A model tester of the core.

**Cause.** A load holds its turn for as long as its sender likes, and one user could have them all.

**Fix.** A user may have all but one. And a load that has kept the coordinator waiting for a second passes its turn on if another wants it, having spooled what it holds beyond 1 MiB (`load/turns.rs`).

**Test.** tests/defects/test_load_turns.py.

**Cost.** A lone user runs one load fewer at once. A load that has passed its turn on keeps the part of a message that it has received.
