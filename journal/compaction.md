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

`make bench-trickle` gives one cluster 36 million Larkspur events, and the other three tables, in 3,600 loads each, one
a second. Another gets the same rows at once. Both have 4 workers, and are then asked in turns. The figure is the CPU
of all nodes for one query, as the median of 7 turns of 5, on a host with a load average over 100.

The hour was run once, on the build that became 089e090. No load failed, and one second's four loads took 0.13 s at
the median and 0.62 s at most. It left 259 segments of events against 162, and 134 of quotes against 32. The last
column is the same run on c667fdb, with the loads sent in 284 s.

| Query | To | One load, ms | 3,600 loads, ms | Ratio | Ratio, later |
|---|---|---|---|---|---|
| Margin per lane | exact | 790 | 988 | 1.25 | 1.23 |
| | 1% | 302 | 408 | **1.35** | 1.03 |
| Recent revenue by month | exact | 276 | 312 | 1.13 | 1.13 |
| | 1% | 176 | 192 | 1.09 | 1.10 |
| One lane | exact | 168 | 210 | 1.25 | **1.34** |
| | 1% | 118 | 150 | 1.27 | 1.07 |
| Top carriers | exact | 424 | 474 | 1.12 | 1.17 |
| | 1% | 130 | 152 | 1.17 | 1.07 |

An earlier trial had found 1.07 at worst, but only a fifth of its rows came in small loads.
