# Partners as arrays by slot

**The problem.** A many-to-one join was a step with an index of its own for each set of columns. Analysts seldom ask for the same set twice, any change to the
partner had the index made again, and a joined row cost tens of nanoseconds even when it was warm. The planner now [widens](planning-joined-columns.md#joined-columns) a table
by its partners' columns, and `crates/partners` has to provide them at about the cost of a stored column.

**How it was measured.** `cargo run --release --example costs` has a partner of 7.5 million rows and as many joining rows, on four cores. Each segment's rows join a *band* of
500,000 keys, as events do quotes, or else any key. Queries are of 20 million events and 1.5 million quotes on two workers, in the workers' CPU time. The host's 32 cores had a load of 70 to 110
throughout, so its shared cache was contended and the example's wall times are rough. Ranges are of three runs or more, taken alternately.

## The roofline

A gather is bound by how many cache misses a core can have under way. These are nanoseconds a row for **two** columns of four bytes, from a throwaway loop in C:

| Loop | 25,000 slots | A band of 7.5 million | Any of 7.5 million |
|---|---|---|---|
| One flat array for each column | 1.3 | 6.2–6.7 | 13–17 |
| The same with AVX-512's gather | 1.2 | 5.9–6.7 | 14–19 |
| Through a table of chunks | 1.4–1.5 | 8.4–8.9 | 17–24 |
| Chunks, asking 128 ahead into the first cache | 3.2 | 6.3–6.9 | 18–24 |
| **Chunks, asking 256 ahead into the second cache** | 1.9–2.2 | **2.7–2.8** | **6.7–8.8** |
| The same, with both columns in one record | 1.2–1.4 | 2.0–2.1 | 3.3–3.6 |

I had guessed that a loop of bare loads would already keep memory busy, and that chunks would cost a third for good. Both were wrong. Asking into the first cache gains nothing over a flat array, since it takes the
same few buffers as a load. The second cache has more, and with those the table of chunks costs nothing that can be seen. Arrays of up to 256 KiB are read without asking.

**Records lost**, and were not built beyond that loop. They save 0.7 ns for two columns where keys come in bands, and 3.5 ns where they do not. But a record must be made for each set of columns, which is the
fault that this design removes; or else for a fixed set, and then a query of one column drags the others through the cache. They are worth another look for large partners that are joined at random.

## Each change by itself

In the example, in nanoseconds a row for one column. A stored column costs 0.5 to 1.1.

| Change | Without | With |
|---|---|---|
| Asking ahead, in bands | 5.0–8.3 | 2.3–3.9 |
| Asking ahead, any key | 9.3–16 | 4.6–8.5 |
| Huge pages, in bands | 2.4–3.3 | No gain |
| Huge pages, any key | 8.7–12.4 | 4.6–8.5 |
| A join index, for sparse integers (one run) | 63–75 | 4.0–4.3 |
| A join index, for texts (one run) | 550–680 | 4.1–5.5 |
| Remembering the slots in `Rows`: two columns by a dense key | 4.4–5.9 | 3.9–6.9: lost in the noise |
| The same by a text key with no index (one run): two columns against one | Twice one column's, by construction | 540–690 against 550–680 |

Local clusters turn the allocator's huge pages off, so a first build maps its own. Chunks that later versions copy are in small pages.

**Hashing keys.** The first version used the dictionary of `execute`, which is made for a task's groups: one thread fills it, and a long text takes three misses in a row. `key_table` is filled by all threads, and
takes each step for a whole frame of keys. One run of the first and two of the second:

| | Dictionary | Key table |
|---|---|---|
| First asking, sparse integers | 1.4 s | 0.47–0.58 s |
| First asking, texts | 4.3 s | 0.83 s |
| A row's first reading, sparse integers | 61 ns | 53–57 ns |
| A row's first reading, texts | 500 ns | 130–170 ns |

That is still several times what two overlapped misses should cost. It is paid once for each row.

## Versions

A patch beside a flat array would have put a test in every gather, and the keys that are corrected most are those that are joined most. So arrays are in chunks of 4,096 slots, and a version copies those that it
changes. It is made from the nearest of the four that were used last, older or newer, by the difference of their segments and masks. After an update of 1 or 1,000 rows, two columns and the flags take 1 to 5 ms, against
100 to 180 ms afresh. A version has its rows' slots and no open segment, so it delays no file's deletion.

A key repeats exactly if fewer flags are set than there are rows with a key. That needs no atomic exchange, and holds for an edit as for a first build.

**Late keys.** The plan was to number every key of the driver too, so that a late partner would fill a slot that was waiting. But a hundred million texts without a partner would then be held for a table of a
hundred. An entry of a join index instead notes how many slots there were when its key had none, and looks again once there are more. Links of a chain do number their keys, since a parent fits every worker.

## Outliers

A worker watches the slots that have been outliers, and keeps each segment's rows that have one. The search is a pass over the key: 2.6 to 6.5 ns a row if that is dense. For other keys it first went through
the join index, at a first reading's cost. It now probes a table of the watched keys alone: 43 ns against 53 for sparse integers, and 59 against 170 for texts, in one run.

A segment's design is remembered under its rows' sizes, and not under the partner's version. The headline query, to 1%, in milliseconds of the workers' CPU over five to seven askings:

| Since the last asking | |
|---|---|
| Nothing changed | 52–55 |
| The busiest tariff was updated | 44–58 |
| Thirty quotes were updated | 61–76 |
| A quote became an outlier | 104–124 |

The last row is a pass over every event's key, since a few standing quotes give each segment the whole range of keys. It grows with the table, as the first search does.

## Against a stored column

Nanoseconds of the workers' CPU for each event, to exact. The first column is one table that is already joined, and the last is `"without": ["joined_columns"]`, with its index warm.

| Query | Stored | Gathered | Join steps |
|---|---|---|---|
| `SUM(revenue - cost)` | 2.4–3.6 | 7.7–10.7 | 21–29 |
| The same by the quote's kind | 3.9–4.7 | 10.4–13.2 | 23–32 |
| The headline, by lane, through two joins | 13–18 | 27–35 | 45–49 |
| `SUM(revenue)` of one kind of tariff | 2.0 | 10.8–11.3 | 25–26 |

A profile of the first and the last showed a tenth in gathering the inner join's flag, and a quarter of the last in looking up a text's verdicts one NULL at a time. With the flag tested by a
range and those done in bulk, they took 7.6–8.6 and 7.2–9.6. That was a later run, in which the join steps took 19–21 and 19–25, so only the second gain is clear of the noise.

Thirty exploring questions take a mean of 0.18–0.20 core-s to exact against 0.31–0.34, and 0.09–0.11 to 1% against 0.12–0.14. So gathering is two to five times dearer than a stored column, and takes no disk, no
build that grows with the driver, and no refresh. Of what it adds, about half is the gathers. The rest is decoding the key, and the inner join's filter, which turns ranges of rows into lists.

The index lookup and its directory served the same tables with a build for each set of columns, and are gone. A semi-join or a computed key on such a table is a partitioned lookup.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### What a worker holds

Each key of a partner has a *slot*, and each column that has been asked for is an array by slot, of one to eight bytes a value. A text is a code, so filters and
groups look at each distinct text once. An integer key that counts upward is its own slot, even if a few keys lie far away. Any other key is hashed once for each row
that is read, and its slot is kept in a *join index* of four bytes a row. A load, a correction or a compaction of the partner makes a new version of each array, which
copies only the chunks of 4,096 slots that it changes. No change to a partner outdates a join index.

All this is in memory, within a quarter of the worker's, and is made again after a restart. A build ends soon after the last query that waits for it. With a partner of 7.5 million rows, on four cores
(`cargo run --release --example costs`):

| Key | First asking | A further column | After an `UPDATE` | A row, at first | A row, later |
|---|---|---|---|---|---|
| Counts upward | 0.1 s | 40 ms | 1 to 4 ms | 2.5 ns | 2.5 ns |
| Sparse integers | 0.5 s | 40 ms | 1 to 4 ms | 55 ns | 5 ns |
| Texts of 14 bytes | 0.9 s | 40 ms | 1 to 4 ms | 130 ns | 5 ns |

A stored column costs 0.6 ns a row there. Those rows join keys of about their own time; rows that join any key at random cost 3 ns more.
A new text in a column that has millions of them copies 16 bytes for each.

Once four queries have read a joined column, the worker [keeps its codes in the order of each segment's rows](codes-by-row.md), in up to a sixteenth of its memory.
The column then costs less than a stored one. The codes are made in the background: at once for a partner of over 100,000 rows, and otherwise once a segment's rows have all been gathered.
A large partner's codes that outgrow that room are packed into nameless files in the worker's folder, of up to a quarter of its memory in all.
Those are read only while the kernel keeps them in memory, leave the disk's reserve alone, and end with the process.
The codes outlast a correction of the partner: a scan finds the rows that have a changed key, and gathers only those. A column's codes are made again once one row in 256 of a segment is among them.
