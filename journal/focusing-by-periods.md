# Where the CPU to usable goes, and focusing by periods

130 exploring questions were asked of one joined table of 99 million rows, each to ±1%. They took 29 core-s.

| Kind | What it costs |
|---|---|
| By lane or customer | 300 to 700 core-ms each, and the largest share. A focused round reads about 5% of the rows and touches nearly every page, at about 100 ns for each row that it wants. |
| Usable only once exact | 22 questions, and a quarter of the time. Most ask for one lane by month, and need nearly all of its rows. |
| By month | A window that begins on the 30th has a first month of two days, which took all the other months through half of their rows. |

## What was changed

A focus was refused if its contenders had over 60% of the rows, as a few groups always do. It goes by the rows that the round would read instead.
And a key such as a month can be the focus. The planner lists each period's range of stored times, so that most segments are passed over by their statistics.

Core-ms to usable, in three alternating runs of two seeds each, on a crowded machine. The new build's coordinator was less optimised.

| Question | Change | Before | After |
|---|---|---|---|
| Two ratios by month, over 11 months | Both | 542, 601, 563 | 201, 210, 209 |
| A ratio and a sum by month, over 6 | Both | 179, 207, 192 | 118, 109, 118 |
| A share by service level, for one lane. With three other seeds the old build took only 69. | The first alone | 431, 449, 394 | 67, 64, 67 |
| A mean by lane and haul | Neither | 478, 487, 521 | 490, 477, 510 |
| A distinct count by channel, over 11 months | See below | 587, 595, 606 | 673, 535, 583 |

A distinct count over the whole table crept through 44%, 56% and 75%, since its one-sided bound was taken to narrow as a variance does. A query that waits for such a value
begins its plain scan as soon as it wants over an eighth. That gained nothing on the shorter window above, and was not timed on the whole table. Likewise a second pass begins at once, where a scan would be soon over.

With over 128 partitions, slices shrink to 512 rows, so that a first round stays at a million rows. That has not been timed.

## Not built

A copy of each segment's rows in the order of a column's busy values. On paper it halves a focused round, since a quarter of that is the outliers' and stays. It takes about half a gigabyte for each
focus column of 100 million rows. **A usable answer for a tenth of DuckDB's CPU is still missed.**
