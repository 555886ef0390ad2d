# The syncs before an acknowledgment

## The problem

One row by key took 68 ms on disk and 25 ms in memory, against a target of 50. Its way had 15 syncs, one after another.

| Step | Before | After | Why fewer are enough |
|---|---|---|---|
| The builder writes a file | 2 | 1 | Only the reply to a `Keep` counts as a copy, and that syncs the folder. So does an inventory, which repair believes. |
| The other homes fetch it | 3 | 2 | The folder was synced after each file, and again at the end. |
| The embedded log takes the entry | 3 | 2 | The checkpoints' folder was synced though it had not changed. |
| The entry is read for the mirrors | 2 | 0 | The same process had just synced those names. |
| The mirrors take it | 3 | 2 | As for the log. |
| Nodes note how far the log has gone | 2 | 2 | |

## What it gains

Two clusters of four workers and a million events took an UPDATE of one row in turns, 40 to a run. They shared 3 cores with a test suite, at a load average of 120, and were built at `opt-level = 1`. The changes were measured only together.

| | Median, ms | Fastest, ms | CPU, ms |
|---|---|---|---|
| Before | 120, 114, 88 | 48, 62, 49 | 66, 67, 60 |
| After | 114, 107, 90 | 40, 46, 33 | 62, 62, 62 |

Waiting for a core hides most of it there. It has not been measured on a quiet machine.

## Not done

- Writing the marks in place would save one more. But each new file is what tells a folder from an older copy that was written over it.
- Noting the marks beside the mirrors would save two. But a mark of an entry that no mirror has would stop a catalog that has lost it.
- Sending a small file to all its homes at once would save one, and two round trips. It needs a second way through a delivery.

## Wrong guesses

- Some of a statement's work was thought to grow with its table. A profile of the optimised build at 100 million events, before this change, has half its 61 core-ms in the kernel, and no function of Ballpark's among the 25 dearest of the rest.
  One row took 43 and 77 ms at the median of two runs there, and 1,000 scattered rows 242 ms in one.
- Loading was thought to have become dearer in building segments. Three alternate loads of 4 million wide rows took 16.1, 16.8 and 17.1 s of user time at `255d56e`, and 16.5, 16.7 and 17.9 s at `9383035`.
  The system time went from 5.8, 6.2 and 6.0 s to 6.9, 7.0 and 8.4 s, all of it in the workers. Clearing fresh pages is 7% of a load. The cause was not found.
