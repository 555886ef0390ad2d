# Skipping segments by value

## The problem

A correction finds its rows by the reference on an invoice, `shipment_ref = 'LK101401234'`, and so does an analyst. Each
such search decoded that column in every segment. Ranges do not help: references follow time only roughly, and one event in twenty
has a reference of any age, so every segment's range holds every value.

## The choice

| Option | Verdict |
|---|---|
| The least and greatest text of each segment | Rules out nothing here, as above. |
| A Bloom filter in each file, for every column of many values | The first search is cheap too. But by arithmetic it adds about a seventh to this table, and hashing to every load, for the one or two columns that are searched. Files that exist would lack it. |
| An index that the user declares | Analysts cannot know what they will look for. |
| **A Bloom filter that a worker makes when it is searched** | Chosen. No format changes, and old files gain as new ones do. |

Only the last was built. A filter is made once searches have read half of a file's rows, so a sample never waits for one.
It has 16 bits for each value, and all of them together take at most a thirty-second of a worker's memory. It holds deleted rows'
values too, so it serves every snapshot.

## What it gained

CPU of the whole cluster for one search, in ms: 20 million events, four workers with one copy, a crowded host, and one
run of each search. The later build was compiled at the lowest optimisation, and the earlier at the highest.

| Search by `shipment_ref` | Before | First, which makes the filters | Later ones |
|---|---|---|---|
| `SELECT event_id` | 420 to 560 | 1,310 | 100 to 140 |
| `SUM(revenue)` | 380 to 580 | | 60 |
| `UPDATE` | not timed | | 90 to 110 |

What is left is mostly the cost of a query, whatever it reads. **The first search of a column costs more than before**, at each
holder and after each restart.
