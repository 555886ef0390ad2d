# Bugs in loading and upkeep

## Every copy destroyed as corrupt

The segments' footer changed during development without a new format number. On restart each worker found all its
copies corrupt, and removed them so that repair would replace them. There was nothing left to replace them from.

The wrong assumption was that copies fail independently. A bad release, or bad memory, makes good files look bad
everywhere at once. A copy that fails its checks now goes into quarantine. It leaves when a checked copy has been
synced in its place, when the sweep finds that nothing needs it, or when it passes its checks again.
`copies_that_all_look_corrupt_are_not_destroyed` tests it.

## A retiring worker dismissed with the last copy

Found by the simulation, at seed 46519 of 100,000, as a cluster that never became tidy. A segment had moved off a
retiring worker, faults had taken its listed copies, and the only file left was on that worker. Upkeep had
dismissed it as soon as the catalog listed nothing on it, so nobody looked there. A retiring worker now stays until
its files of live segments are swept, and the sweep waits to see the new copies in place.

## Rot that waited for the scrub

A test damaged every file of two workers and waited for them to be replaced. Those that the query had not read
stayed bad, since the scrub rests ten minutes between passes. One bad copy now has the whole disk checked at once.

## A crowd at one file (eased, not cured)

With 1,000 workers on one host, the first join against three unpartitioned segments of 4 MB took 33 s once and had
not begun after 100 s the next time. Warm, it took 1.9 s. Hundreds of workers fetch the same files from three
holders. The first guess was that hedging after 200 ms, and fetches cancelled half done, made the stall.

The same cold join on 300 workers, on 32 cores with a load average of 190 to 330, much of it from other work:

| | Seconds, each run | Peak memory of a worker |
|---|---|---|
| As it was | 28 | 1,471 MB |
| Readers pass the file on in a tree; hedge after 1 s; a fetch that has begun is finished | 25, 9, over 40, 33 | 523 to 866 MB |
| The same, but patience grows with the holders' delay | over 40, 10 | 184 to 223 MB |

So the holders are spared, and the guess was wrong about the time. The logs show the three holders taken for silent
thousands of times while everyone connects to them, and the profile is flat: copying, page faults and handshakes.
Whatever the route, 300 workers take in 3.6 GB to read a 256th of it each.

A table with a time column is now partitioned from 262,144 rows, where it used to stay whole up to 4,096 rows a
partition. That takes this case away, and cuts the worst one to a quarter. It has not been measured at scale. The
cure would be to fetch only the pages that a partition needs.

## Blank lines that were rows

The csv crate skips blank lines, and a table of one column writes NULL as just that, so such a load was
acknowledged with fewer rows than its file had. DuckDB 2.0 reads a blank line as NULL where there is one column and
skips it elsewhere, with any of the three line endings. We now do the same, which meant going down to csv-core. A
pipe is refused too: a load opens its files more than once.

The new CSV reader was fuzzed again with the Parquet one, at 35d38b0: three processes for 20 minutes each read or
refused 2.3 million mutated files, with no crash.

## A worker killed by its own file

Segments are mapped, and touching a page of a truncated file, or of a bad sector, raises SIGBUS. For a bad sector
that is a crash at every query, and no repair. Reading with `pread` would cost a system call for each 256 values, and
was not built. A handler now maps zeros over the file, and the checksums do the rest.

That showed an older hole. A page was checked and *then* unpacked, so damage that landed in between gave wrong values
with no error; with the handler, it would have given zeros. Pages are now unpacked first and checked afterwards,
which costs nothing for numbers and one copy for text.

## Repair trusted a copy because its file was there

A worker that came back after its copies had been made elsewhere became a holder again if it had a file of the right name, and
the stand-in's sound copy was then swept. A file that had rotted meanwhile left one good copy where the catalog listed two. Repair
now has every worker check what it promises (c10c592). A load does not: its files were checked as they were written, moments before.

## Keepers that waited for each other

A worker holds a segment's turn while it fetches it, and a holder with no copy waited a second for that turn in case one was on its
way. When a load's files had been swept, its three homes asked each other and themselves, and each of 40 attempts took seconds:
a test of a paused coordinator ran for 149 s. Only a crowd's readers now wait. Worse, the request to check a copy waited for
the turn without any limit, so two keepers could have waited for ever, and repair with them. That one was found by reading, and has no test.

That test first passed with the load's confirmation taken out, twice. Ballpark's client gives up on a silent coordinator
after 5 s, so the attempt that slept never woke. It now loads over plain HTTP.

## Syncing had no test on one machine

Killing a process loses nothing that it wrote. `power.rs` runs a cluster under `strace`, and then removes or tears whatever had
not been synced at the acknowledgment. It found nothing, and failed for each of seven syncs taken out in turn: those of new files,
of catalog records, and of five folders. Reading found one gap that it cannot reach: a worker killed between renaming a segment and syncing
the folder would, once restarted, have promised the file unsynced. The folder is now synced at each start and before each promise.

## A parcel whose two holders were both lost

`a_worker_lost_with_its_disk_in_mid_load_costs_the_client_nothing` failed once, on a busy host: the client had to send its load a second
time. Nothing was lost. Run twelve at a time, it stalled for over a minute in 3 runs of 36, each with 31 of its 32 parcels on the surviving workers.

A builder and one other home can confirm a parcel and then both be lost, while the third home is still fetching it. Two hosts were enough, so the
spool was let go, and the parcel could not be built again. A parcel that is short of copies is now spread a second time while its rows are still at
hand (`37fa00a`). The unchanged test then passed 207 runs of 207 in the same way, each within 14 s.

## Loads ignored `--memory`

Their budgets were constants. With `--memory 1024`, a gigabyte of rows in one partition took its builder to 1,337 MiB
(`a_large_load_keeps_within_memory`). The budgets are now shares of the node's memory, and the same load peaks at 485 MiB. The coordinator
does not know the workers' memory, so a builder that is sent too much builds it in parts by itself. Loads are budgeted, not watched as
queries are: nothing refuses one on a node that queries have already filled.

## Compaction filled the disks

And a cache that could not write kept nothing. See [a full disk](../a-full-disk.md).

**A dropped table stayed in a cache** for a day, where [the check](../checks/fifth-check.md#a-dropped-table-stayed-on-a-disk) found it. The documents had admitted that, and promised the opposite too.
A worker's inventory now lists its cache, and the sweep evicts what no kept snapshot refers to (`1e9fc0c`).
That made the set of all such segments anew for nearly every inventory. The history now adds to it with each entry, and makes it anew only at a checkpoint (`7dafe02`).
