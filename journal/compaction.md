# Compaction

## The problem

A slice seeks once in every segment of its partition and in every unpartitioned one. A load every second for an
hour must leave queries no more than 1.5 times slower.

## The choice

Small segments are merged in tiers, by size alone, and unpartitioned rows are folded into the partitions once they
are more than a small load. Rewriting everything small each time would keep the count lower, at a cost that grows
with the square of the loads. No other policy was built.

Segments of a time band's size or more are never rewritten, so a table of many large loads has more bands than one
loaded at once. Small segments are merged without regard to time, which costs pruning only if they arrive out of order.

## Measured

20 million Larkspur events on 4 workers. One cluster had them in one load. The other had four fifths in four loads,
and the last fifth in 3,600 loads to each table (`ballpark generate --events 20e6 --part I/18000`): 3,540 as fast as
they would go, in 97 s, and the last 60 at one a second. Upkeep made 458 compactions. The queries ran straight after.

CPU of all nodes for one query, mean of 20:

| | One load | 3,604 loads |
|---|---|---|
| Segments of events, and of quotes | 96, 32 | 190, 67 |
| Margin per lane over three tables, to exact | 677 ms | 448 ms |
| The same, to 1% | 488 ms | 442 ms |
| Revenue by event type, to exact | 670 ms | 624 ms |
| The same, to 1% | 107 ms | 114 ms |

The worst ratio is 1.07. The host was busy with other work and each side ran once, so the differences, those in
favour of many loads included, are within the noise.
