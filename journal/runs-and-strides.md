# Runs and strides: a small first round that is not read in vain

## The problem

On one joined table of 99 million rows, 25 exploring questions took a mean of 368 core-ms to usable and 820 to exact, where DuckDB's
exact answers took 888. Added up by round:

| Part | Core-ms of all 25 | Why |
|---|---|---|
| First rounds | 1,860 on the workers, and about 900 on the coordinator | A sixteenth of the rows, with moments for up to 184,000 groups, only to find the largest 20 |
| Later rounds to usable | 3,700 | The twentieth group needs 50% to 100% of its rows, so most of the window is searched |
| One distinct count, which has no estimates | 1,860 | |
| Rounds beyond doubt, on the way to exact | 1,400 | They search the same slices again, to get from 1% to 0.8% |

[A small first round had been tried](sizing-the-first-round.md), and lost. Small slices are dear in bulk, so a hard query began again with large
ones, and so paid for the large first round after all.

## Options

| Option | Outcome |
|---|---|
| Stay with small slices | Lost before: 0.73 against 0.57 core-s. A slice of 4,000 rows is 300 in each segment, so half of the pages that it unpacks are its neighbours'. |
| Keep the small sample for the small groups, and begin again only for those in focus | Dropped on paper. It needs two sets of totals and two routes, and does nothing for a query with no focus. |
| Draw large slices as before, and thin the first pair by a hash | Dropped on paper. A table that is cut into blocks would list sixteen times the blocks that it reads. |
| **Small slices that lie in runs, read in strides that double** | Chosen. No sample begins again, and the code that chose another grain is gone. |

A stride is one batch and one pair, so beyond the first run a row costs what it did in large slices. On a table of billions strides go on
growing, to eight runs, which spreads each group's tally over more rows.

The price is one assumption, and it holds only until the first two runs are read: that neighbouring slices are not correlated. They are
ranges of a hash. Drawing each small stride from a run of its own would need no assumption, but would leave every run with a hole.

That assumption [proved wrong](bugs/rows-that-follow-their-positions.md), and is gone. Only the few runs that the short strides touch have holes, and those are read last.
Later only shuffled rows came to lie in runs, and their short strides [share two again](few-pages-of-each-segment.md#what-was-changed).

## What each change gained

Core-ms on four workers of two threads. The host's load went from 20 to 100 meanwhile, and a row's figures are one or two askings each, so
believe no gap under a fifth.

| Change | Measured on | Before | After |
|---|---|---|---|
| Runs, with a first round of a thirty-second of the likely need | The headline's first round | 127 | 35 |
| | The same with 184,000 groups | 385 | 242 |
| A hard question begins with about 200,000 rows, whatever it is likely to need | The headline's first round | 35 | 20 |
| | The same with 184,000 groups | 242 | 34 |
| | That question to usable, with the coordinator | 660 | 202 |
| A query is settled once its rivals are within the target too | The round beyond doubt, which 12 of 25 questions had | 1,400 in all | mostly none |
| Where keys are rows, a design is kept for each segment | An easy question with a new range of dates; 23 when it is repeated | 45 | 23 |
| A focus on texts tests each segment's own codes | The first focused round by carrier; the quicker loop is in this too, and took 15% off a focus on integers | 285 | 86 |
| | The same by customer | 489 | 253 |
| A plain scan's tasks may take 500 ms | Megabytes of replies, with 184,000 groups | 89 | 32 |
| So may those of any query that nobody waits for | The same for half of the table, with moments | 470 | 156 |

The groups' sizes are now worked out once for an answer. That was a tenth of the coordinator's profile with many groups, and was not timed alone.

All of it together, with the quicker loop, on the 24 questions that have estimates. Three alternating runs, at a load of about 100; the new
build's coordinator was less optimised than the old one's.

| | To usable | To exact |
|---|---|---|
| Before | 310, 312, 341 | 820, 823, 895 |
| After | 195, 203, 185 | 491, 538, 488 |

DuckDB took 842 on those. **So a usable answer costs under a quarter of its exact one, and the aim of a tenth is missed.**

It has a price. At the first usable update, the groups that are not in focus rest on 200,000 rows in place of a sixteenth of the table, so
their intervals are up to four times as wide, and fewer of the rare ones have been met.

## Coverage

The coverage table limits its steps, and so would not use runs. It was therefore run once with runs of 8 forced on every query that is not
shuffled, with 30 seeds for each case and 300 more for any that looked short. None fell short. The random queries equalled DuckDB's answers
in the same way. Two paced cases were added, with thousands of groups and with large keys.

## What failed, and wrong guesses

- **One pair for each partition and round, once a query is usable.** It was to spare the tally of every group in every stride. Together with
  longer tasks it took three questions of many groups from 5,500 and 6,600 core-ms to 3,600 and 3,700, with the plain scan forbidden, and the paced
  cases covered. But the variance then depends on where rounds ended, so a replay does not repeat an update, and the fault suite's judge relies
  on that. It is in `662ad49a`, and `b07b318e` removes it. It would need each round in the token.
- **Stopping a vague value after one run**, to look again. The others went on, so its slices were searched twice: 195 ms more. It now sets no
  horizon, but goes as far as any.
- **Outliers were expected to be most of a focused round.** They are about an eighth. A quarter is the search, and two fifths is checking and
  unpacking nearly every page of each column for a few of its values.
- **The coordinator's 7 ms for the smallest query** has no part over 5%. A third is the kernel's, for waking threads. It was left alone.

## What is left

- At this size the twentieth group needs most of its rows, so a focused round touches every page, and costs half of a plain scan. Only
  rows that are stored by their busy values can change that. A list of each value's rows would save just the search.
- Where a plain scan would take over 1.5 s, the way to exact keeps moments, and with many groups a row then costs three to five times a scanned
  one in short strides. A variance over rows, where rows are units, needs no slots. It has to pass the coverage table first.
- The first query with a new set of summed columns still reads their outliers in every segment. So does the first after a partner has changed,
  if it sums a joined column that has outliers.

## The rules in force

These details were taken over from the manual, and are later than the text above.

Where the engine sizes the rounds, a table of over four million rows has its slices in **runs** of up to 32 neighbours, or 256 where partitions are many. Runs are
drawn two at a time, and every slice still has the chance `p`. Pairs are then tallied in
**strides** of 1, 1, 2, 4, … pairs, and each stride is one pair in [the variance](../docs/estimator.md#2-the-total-and-its-variance-moments). Only ranges lie side by side in a run: scattered units keep an order of their own.

A long stride is made of whole runs, and the short ones share the first two. Their rows were shuffled, so neighbouring strides are as unrelated as any.
A small sample of a large table is therefore two ranges of each segment.

A stored shuffle is the same for every query, so it fixes the totals of the runs. Those of `K` runs vary as their rows say, give or take `√(2 / K)`, and one partition may hold all of a group.
So a partition with fewer than 256 runs, or slices where there are no runs, is cut into **sectors** that have so many between them. Each sector is drawn in an order of its own.
