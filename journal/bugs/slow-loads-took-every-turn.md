# One user's slow loads took every turn (RB13)

**How it showed.** On a coordinator of 1 GiB, four loads that trickled in held up another user's INSERT until they ended.

**Found by.** A model tester of the core.

**Cause.** A load holds its turn for as long as its sender likes, and one user could have them all.

**Fix.** A user may have all but one.

**Test.** tests/defects/test_load_turns.py.

**Cost.** A lone user runs one load fewer at once. Two users can still take every turn between them, and so can one where the coordinator has under 448 MiB, and so only one turn.
