# Sums by cell, in a plain scan

## The problem

With many groups, each row of a plain scan looked its cell up in the grid and then added to its group, which is two random accesses. Each task also hashed every key that it met.

## The choice

A task that needs only sums indexes them by the cell, and makes the keys of the cells that were reached at its end. The rounds that estimate keep their ids.
One table for all of a worker's tasks was not built: a task would no longer be a pure function, which hedging relies on.

Core-seconds to exact on 20 million rows, with four workers on a crowded host, where gaps under a tenth mean little.

| Change | Measured on | Before | After |
|---|---|---|---|
| Sums by cell. With it came a shorter way to pick dense lists, and short texts read by the page. | 27 questions, the sum of medians of three, twice in turn | 7.79, 7.23 | 7.07, 6.74 |
| The same | 64,000 texts as groups | 0.40 | 0.33 |
| A second filter compresses the list of rows in registers | Four filters | 0.101 | 0.107, 0.093, 0.096 |

The last gain is unproved. The gather that it replaces was 1.5% of a profile.

Tried and dropped: working out four groups' places before adding to any. A loop by itself went from 1.27 to 1.15 ns a row in one trial and from 1.18 to 1.73 in the next,
and the engine's mean by lane took 0.34 to 0.41 for 0.30.

## The whole

With this and [values in the first pass](values-in-the-first-pass.md), the 25 questions on one wide table of 100 million events took 2.44 times less CPU than DuckDB to exact,
and 5.0 times less to usable, in one run. Three questions on one to three months were still 1.3 to 1.4 times dearer than DuckDB's 0.05 to 0.2 core-seconds.
They spend half or more of that before they are usable.

## What stands between the loop and the roofline

Shares of the CPU that eleven of those questions spend after they are usable, on 20 million rows:

| Share | Where | What to try |
|---|---|---|
| 18% | Checking, unpacking and picking pages | Longer pages. Narrower bands of recent time would leave fewer rows to pick. |
| 15% | Widening to 64 bits, clearing and arithmetic, each a pass through the second cache | Stay in 32 bits, and in the first cache. |
| 14% | Adding to the groups, at about twice what the loop takes by itself | The frame's columns probably push the sums out of the cache. |
| 20% | The coordinator: copying replies, hashing their keys, and writing the answer | Codes on the wire. |
