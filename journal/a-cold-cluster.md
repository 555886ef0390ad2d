# A cold cluster, and a layout that changes under load

## The problem

On 400 machines [the first askings took 62 to 118 s](where-the-time-goes.md#the-hard-cases), and laying out would have taken 18 minutes.
On 128 workers, [both fault scenarios failed](one-budget-for-lateness.md#the-scenarios) from the moment that the cluster changed its layout.

## What was found

| Cause | How we knew | What was done |
|---|---|---|
| **The cluster copied a table for nothing.** `price > 1000` keeps nine rows in ten, and had the orders copied and clustered by price. A copy is shuffled among all workers, gets side files of its own, and is emptied by every UPDATE. | The advisor's log, in the second in which the answers stopped | A filter earns a copy only if it keeps at most a quarter of its column's range. |
| **A table that came to be dealt sought every key again**, until a pass had put its side files in the new order. | The first query after that moved 2.9 MB, as a cold one does | A task gathers from the file of the stored order meanwhile. |
| **A task dealt one whole segment at least**, however little it read, and so did each of its hedges. | The code | It gathers, and one thread of each worker deals. |
| **The first round searches every key for the partner's outliers**, and did so in the dealt order, which it had to gather. | A profile | It searches the stored order, and maps the rows that it finds. |
| The dealt order was worked out a row at a time, and decimals were widened and checked only to be narrowed again. | Profiles here, and on 40 machines | The order is vectorised, and decimals stay narrow. |
| On 40 machines, 90 bytes were sent for each row that was laid out, and the workers were 44% idle. | Their counters | Keys and values travel in the segments' encodings. Two passes run side by side, and no holder's files wait for another's. |
| A link kept its pulses' own connection for as long as it lasted. | 6,300 connections were left on an idle cluster | That one is closed after 30 s without a pulse. |
| While 128 workers started on ten cores, a coordinator beside them was over 1.5 s late with first lines. | The scenario's record | Crowded workers run at nice 5. |

No sample or bound changes. A test compares a cold estimate with a warm one.

## Who deals

| Option | |
|---|---|
| Tasks, eight rows for each that they gather | As before. It doubles a cold round's cost even when it keeps to that, and never ends where rounds are small. |
| The builder of a segment | It does not know which columns will be read, and the main job reads a few of 60. Not built. |
| One holder, which sends its files to the others | By our estimate, eight bytes cost about as much to send as a row does to deal. Not built. |
| **One thread of each holder that is asked, at the usual priority** | Chosen. It has the consent that laying out has, so a cancel stops it. |

## What it measured

These builds optimise the coordinator's and the worker's own code less than a release does. They had ten cores of a host whose others were saturated.

**The scenarios**, unchanged, with seed 1. Every run is listed. The *first* build has the first four changes, the vectorised order and the two passes, and the *last* has all.

| | Build | p50 and p99 where it should be calm | Connections, of 6,144 | Slow for, after the restart | |
|---|---|---|---|---|---|
| `many_workers` | Before, a release | 67 s; infinite | 16,659 | | **failed** |
| | First | 0.08; 0.36 | 5,256 | | passed |
| | Last, with compilers on its cores | 0.22; **1.97** | 4,954 | | passed |
| `many_workers_restart` | First | 0.40; 1.44 | **6,967** | 25 s | **failed**, and two first lines were late |
| | First, with a profiler | 0.11; 0.47 | **6,465** | 23 s | **failed**, and one was |
| | Last | 0.11; 0.64 | 5,236 | 27 s | passed |
| | Last | 0.08; 0.38 | 5,291 | 26 s | passed |

**One cold headline, to ±25%**, over 40 million events, by the steps of `make bench-laying-out`. Each range is of three runs, taken in turns.

| Workers | | Seconds to the answer | Core-s by then | Core-s until idle | MiB sent |
|---|---|---|---|---|---|
| 4 | Before | 1.3 to 1.8 | 7.0 to 9.4 | 10.0 to 12.7 | 242 to 251 |
| | After | 0.5 to 0.8 | 2.3 to 3.9 | 8.3 to 12.1 | 215 to 218 |
| 34, by relays | Before | 1.1 to 1.7 | 10.6 to 16.1 | 23.7 to 26.2 | 934 to 965 |
| | After | 0.8 to 0.9 | 7.9 to 8.6 | 20.0 to 21.7 | 483 to 490 |
| 34, one stopped for 90% of the time | Before | 1.4 to 2.2 | 13.3 to 21.6 | 24.5 to 26.0 | 960 to 988 |
| | After | 1.1 to 1.4 | 10.4 to 12.1 | 21.0 to 22.5 | 500 to 505 |

"Until idle" now includes dealing all that was read, of which the old build left most undone. The time until idle did not fall: on 34 workers it was 2.7 to 4.9 s before, and 4.2 to 4.9 after, with the slow worker or without.
The changes were not measured apart. Each worker here has one pass to do, so **nothing above shows what a second pass gains**.

## Wrong guesses

- **That a joined projection was the cause.** It had no join. So whether projections need joins at all is still open.
- **That the tests of relays used them.** Their partner was a small load, which every worker fetches. It now lies in partitions.
- That a sort or a hash table would lead the profile. No function has over a tenth of it, and with relays the most goes on copies and on fresh pages.

## What stands in the way

- **A key still costs about 0.4 µs here, and 0.8 through relays**, with the query and the dealing, where the limit is 0.15. The machines of the large run are three or four times slower.
  That comes to 130 to 180 core-seconds for a machine's 55 million rows, or two to three minutes if none waits. It is an extrapolation.
- **The first round still reads the whole key column**, for the partner's outliers, and so does each further holder at its first task. Deviations of quotients gather whole columns likewise.
- **The restart has 3 s to spare.** Seeking takes 14,000 connections for half a minute, and two thirds of the time is on the network's threads. We infer that relays which seem silent send their askers to the holders.
- A copy that the cluster does need is still shuffled among all workers, and emptied by each UPDATE.
- The filter's share is judged by the range alone. On a skewed column, a filter that keeps few rows may get no copy.
