# Side files, for partners that fit no worker

## The problem

At the size that Ballpark is meant for, the quotes are 3 billion rows and a worker has 8 GB. There were two ways to join them, and both had a cliff.

- A partitioned lookup indexes the whole partner for each set of columns, and again after each load or correction.
- A projection serves only the columns that it was built with, is unusable while it is behind, and is emptied by one UPDATE of a partner.

## The design

Each worker stores the partner's columns beside its own segments, a file for each segment and column. [The manual](../docs/layouts.md#side-files) says how they
behave. Five choices were made on the way.

### A segment without side files seeks its keys

| Option | |
|---|---|
| The partitioned lookup | Cheapest by the row once it is warm. But its index grows with the table, and a new column or a correction makes it again. Keeping it up to date would have needed a second patch, at the owners. |
| **Seeking in the partner's own segments**, as projections were already built | No index at all, so nothing to build, keep or update. It needs the partner to be sharded by a key of the join. |

Both exist, so both were measured, below. Seeking costs three to six times as much by the row. The partitioned lookup's cost after a change is small at 1.5 million
quotes, and is 2,000 times that at 3 billion, where seeking's stays as it is. That last step is an argument, and was not run. A partner that is not sharded by its key,
and any partner under `--layout fixed`, keeps the partitioned lookup.

The scan asks for a few thousand rows at a time, which would be a call to every holder for each few thousand. So batches are held back and their keys are read first,
after the table's own filters (`stored/foresight`).

### A patch is a set of keys, and has no values

| Option | |
|---|---|
| Each side file names the partner's segments that it was made from | Needs no log. But a compaction of the partner then looks like a change of every row in it. Not built. |
| Patches with their values, sent to every worker | Each change would go whole to 400 workers, of which most have no row with its keys. A column that is asked for later would lack its patch. Not built. |
| Patches resolved to rows | The scan would test nothing. But each change costs a pass over every segment's keys. Making the file again is this, done only once it pays. |
| **A log of the positions of changed keys** | A key in the log is sought like any other, once. The log may list too much and never too little, so it serves old snapshots too, and a patched row cannot differ from a sought one. |

The catalog's history already shows what each entry added and masked, so a coordinator works each change out once and workers ask for it. No write does anything for side files.

The first version patched every column after any change, and sought a changed key in the middle of the scan. Both were dear: see the second table. Two changes followed.

- **A change says which columns it has spared.** An UPDATE deletes whole rows and adds them again. Holders sum a hash of key and value over the rows that went and those that
  came, and a column whose two sums agree is not patched at all.
- **Tasks look ahead for changed keys** while many of those are not yet remembered, and stop once few are.

### Rows are sized by their keys

A side file could list its own outliers. But a segment without one could not, and a row's class would then depend on which worker read it. So the partner's outliers are
listed where it lies, and the key column is searched for them, as for any join. A raised value or a late partner is so in the next query's sizes, with no work of the patch's.

Nearly all outliers are of size 2, so we also tried listing only the larger ones, and doubling the bound instead. Sixty exploring questions, first asked on laid-out segments, took 0.21 and 0.23 core-seconds
each in two runs, against 0.18 and 0.23 with all listed, and read 3% more rows. *Margin*, below, took 0.23 and 0.32 after an UPDATE of 300 quotes, against 0.26 and 0.27, and read 7 to 11% more.
So it lost. It is the commit "Leave a large partner's mild outliers unlisted", and "List all of a large partner's outliers again" removes it. With billions of quotes it may win, which was not run.

### Uniqueness is checked by partition

A seek finds a key that repeats, but only if a sampled row has it, and an interval must hold for the unread rows too. So each task has the partner's partitions of the same numbers as its own
checked, which its worker mostly holds. Footers prove a table that never had a key twice. After that only new segments are read.

### Workers decide by themselves

A worker knows what it reads and what that cost it, so no coordinator plans the layout and the catalog has none of it.

At first each copy of a segment was laid out by itself, and a test that waited for all copies failed on a slow machine. We suspected starved background threads, and were wrong.
Once one holder is laid out, a small query is cheap enough for one task, and that task goes to the same holder every time. The other is never asked again, so it never wishes for anything.
Pausing a worker for the first 5 s left the join at 50% for good. That holder would have had to seek every key just when the first was lost.

| Option | |
|---|---|
| Have the scheduler take turns | Every copy is still sought by itself, and analysts pay for the seeking. Not built. |
| Forward the wish | Every copy is laid out, but three copies cost three times as much. Not built. |
| **Forward the file** | The receiver follows the partner's changes from the file's mark, as if its own task had named it. |

With 200 million events in three copies, two askings and all the laying out took 109 core-seconds in one run. Before, five askings and 91 core-seconds had laid out 42% as much.

On 1,000 workers, laying out left the machines half idle, since each seek waits for the slowest of hundreds of holders. So a segment's keys go in one seek, and up to three segments are under way. That was not timed.

## What it measured

The exploring tables with 20 million events and 1.5 million quotes, which `--replicated-rows 1000000` makes too large. Three workers of one thread, one copy, on a machine with a load
of 60 to 110. Figures are the whole cluster's core-seconds, least and most of three runs. *Margin* is `AVG(revenue - cost)` by service level, and *miles* is a sum by the quote's channel, for one kind of quote.

| | Margin, usable | Margin, exact | Miles, usable | Miles, exact |
|---|---|---|---|---|
| Partitioned lookup, warm | 0.11–0.16 | 1.4–2.5 | 0.13–0.20 | 1.8–2.3 |
| The same, after an UPDATE of 100 quotes | 0.27–0.47 | | 0.31–0.36 | |
| Sought | 0.39–0.62 | 6.2–7.2 | 1.2–1.4 | 9.5–10.8 |
| The same, after that UPDATE | 0.53–0.69 | | 1.2–1.3 | |
| **Laid out** | 0.04–0.05 | 0.36–0.46 | 0.04 | 0.21–0.24 |
| Kept on every worker, for comparison | 0.06–0.08 | 0.54–0.60 | 0.05–0.07 | 0.34–0.40 |

Thirty exploring questions from cold, with all the laying out that they caused, took 34 core-seconds in one run, where loading took 77. Their five columns took 160 MB, beside tables of 1,302.

The first askings after an UPDATE of the cost of so many quotes, before and after the two changes to patches. *Miles* reads no cost, so it shows what sparing columns gains by itself, and *margin* what looking ahead does.
The later build also has a faster scan. The two builds ran one after the other, and not alternately.

| | Keys | Usable, before | After | Then exact, before | After | Exact again, before | After |
|---|---|---|---|---|---|---|---|
| Margin | 100 | 0.34–0.87 | 0.31–0.53 | 1.1–7.6 | 0.9–1.1 | 0.69–1.09 | 0.31–0.68 |
| Margin | 5,000 | 0.73–0.90 | 0.36–0.47 | 4.9–5.7 | 0.9–1.1 | 0.71–1.00 | 0.45–0.55 |
| Miles | 100 | 0.33–0.61 | 0.08–0.14 | 1.1–1.7 | 0.14–0.54 | 0.79–1.23 | 0.15–0.41 |
| Miles | 5,000 | 0.76–1.09 | 0.09–0.19 | 4.4–5.9 | 0.14–0.59 | 1.12–1.36 | 0.16–0.47 |

Ten analysts for two minutes on the same three cores, with two copies, two corrections a second and workers killed and paused, waited 0.25 s at the median. The longest waits, of 3.4 and 8.6 s, came in the
first minute. All 13 exact answers that were judged were right. That is one run of 43 queries, too few to judge the intervals or a p99.

## Wrong guesses

- That a patch's cost would be its test of each key. After a change of 5,000 keys it was the round trips, one for each frame.
- That comparing each sought key with the rows at its position would do in place of a hash table. Where the shard key is only a part of the key, that is every pair of them: an
  older test of projections took 5 GB.
- Not a guess but a race, found by reading: a remembered value could be newer than the log that a task had seen. A task now takes none that was sought after it began.

## What is left

- **Sizing still grows with the tables.** Each version of the partner has its outliers listed again, through one owner, and a new list means a pass over the key column of every
  segment that is read. The first asking after a change costs five times a later one, and we have not found out how much of that is sizing. A filter of each segment's keys would spare nearly all of that pass after a small change.
- **Partners that are not sharded by their key**, and a large partner behind another, are partitioned lookups, whose index is still made again after each change.
- **A change of over 2 million rows** makes every segment with keys in its range useless until it is laid out again. A few standing keys are in nearly every segment. It should be told by row.
- What laying out does to the analysts' p99 was not measured. A query with no estimates uses no side files.
- A patched text has no codes.
- A table whose shard key is not unique still gets a projection to deal its rows, which a correction still empties.
- Nothing here has run on more than one machine, or with a partner that really was too large.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Which joins

| | |
|---|---|
| The partner is too large to be kept on each worker | It has over 64 million rows, or `--replicated-rows`, or it is over [the limits in bytes](planning-joined-columns.md#joined-columns). On 16 workers or more, a million rows are too many if that is twice a worker's share of the other table. |
| It is sharded by a key of the join | The key may be of any type but floats, and may have further columns. A partner that is sharded otherwise, or not at all, gets [a copy](projections.md#what-a-copy-holds) that is, after five askings. |
| The other table is the query's largest, the partner aside | It has the keys itself. Small partners behind the large one are gathered through its stored keys. |
| Nothing else is joined to the partner | But for such small partners. |
| The layout is `auto` | With `--layout fixed`, a `--projection-budget` of 0 or `"without": ["projections"]`, the join is [a step](measuring-before-planning.md#shapes). So is any join that fails the tests above. |

### How a segment is read

One query reads each segment, and each column, in the best way that it allows. The sample, the intervals and the answer are the same in all three.

| The segment has | Then |
|---|---|
| A side file, none of whose keys has changed | It is read as one of the table's own columns. |
| A side file, some of whose keys may have changed | It is *patched* in the scan. Changed keys are sought once, and their values remembered. Once a sixteenth of a segment has been read, the rows that have them are listed, and the next scans look at no others. On a single key, a column that a small UPDATE has left as it was needs no patch. |
| No side file | The keys of the rows that pass the table's own filters go to the holders of the partner's partitions, which *seek* them in their segments. That needs no index, so a load or a correction costs it nothing. |

### While they are missing

Seeking has every worker ask the holders of every partition. Three things keep that from growing as the square of the cluster.

| | |
|---|---|
| Relays | Beyond 32 holders, a worker sends its keys to about √n *relays*, each for one range of the partner. A relay merges what its askers send, whatever queries they serve, and asks the range's few holders once. Where both tables are sharded by the key, each worker seeks in its own copies and nothing moves. |
| Turns | On 16 workers or more, each coordinator has two urgent rounds that seek out at a time, and one in the background. Other such queries wait at the coordinator, where they send updates and can be cancelled. Queries of other columns pass them. The metric `ballpark_seeking_stages_total` counts those rounds. |
| Passes | A worker lays out up to 2 million rows by one exchange, for all the wanted columns, within a thirty-second of its memory. It has two passes under way, so that one computes while the other waits. Those threads give way to no query. The holders of a segment agree on which of them does it. |

### How it stays right

| When | Then |
|---|---|
| The partner is loaded into, or corrected | The next query learns the changed keys from a coordinator, which reads them from the catalog's history. Idle workers ask every 10 s. No file is touched. |
| One row in a hundred of a segment has a changed key | Its files are made again, and only the changed keys are sought. So is a patched file that is an hour old, when it is next read. |
| The table gets a small load | One of its holders [reads it](small-writes.md#small-loads), seeks its keys and lays it out. |
| Segments are merged, folded into the partitions or purged | A holder makes the new segments' files from the old ones, before the change commits. It does so for joins that it has read in the last ten minutes. |
| One change has over 2 million rows, or over 65,536 with neighbouring keys | Only the range of its keys is noted. Segments with keys in that range are sought until they are laid out again. |
| A worker was away for longer than `--history-seconds`, and the partner changed meanwhile | It lays out again. After a shorter absence it keeps its files. |
| A value is raised past its old range, or a partner comes late | Bounds and [sizes](../docs/estimator.md) come from the partner at the query's snapshot, and never from a side file. |
| A key turns out to repeat | Holders check each version of the partner, reading only what is new, before any estimate. The query is planned again, with that join as a step. |
| A holder is slow or lost | Another is asked, after 150 ms if an analyst is waiting and most other holders have answered. A relay has three times as long, and a pass waits twice as long. One that has lost so is asked last for 20 s. |
| A side file is damaged | It fails its checksums, and is removed and made again. |

### What they take

Side files lie in `side/` in the worker's folder. They are a cache: they are not synced or backed up, and may be removed while the worker is stopped.

- They share [`--projection-budget`](../docs/layouts.md#steering-it) with projections, which come first, and leave the disk's reserve alone. Once it is spent, only a file that has been unread for an hour gives way.
- A worker begins with the segments that have cost its queries most for each row. Files that are merely out of date are made again in the background, a segment at a time.
- It lays out while queries that read side files or dealt tables keep coming, and to the end if the last of them was not cancelled. After a cancel it pauses within a second, until the next such query.
- It sends each new file to the segment's other holders. One that stays away for 5 minutes fetches them, when a query first asks it.
- A worker that is given a segment by repair or rebalancing, or as a stand-in, fetches its side files and dealt columns too. If its own log of the partner's changes begins after a file was made, it makes that file again.
- When a table comes to be [dealt](../docs/layouts.md#dealt-tables), its side files are put in the new order where they lie. Queries read the old ones meanwhile, so nothing is sought again.
- A file goes within a minute of its segment, and after a day in which it was not read. So a value that was deleted from the partner leaves the side files within about 25 hours.

### Limits

- A sum of a partner's column that has outliers has those listed, and the table's key column is searched for them. The list is sent to every worker again after a large load into the partner, a compaction of its partitions, or a write that widens the column's ordinary span. The search is repeated then, and when a small write brings a new outlier or raises one to a higher class. That work grows with the tables.
- Until a segment is laid out, its rows cost three to six times what they would in a warm partitioned lookup.
- A partner's copy takes in loads and deletions, but an UPDATE of that partner has the copy and its side files made again. The join is a step meanwhile.
- A patched text column is read as texts, and not as codes.
- Dropping or retyping one of the partner's columns has all its side files made again.

The journal has the designs that lost and the figures, for [side files](side-files.md) and for [laying them out](laying-out-by-one-shuffle.md).
