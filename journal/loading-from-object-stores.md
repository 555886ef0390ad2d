# Loading from object stores

**The problem.** Every row passed through one client and one coordinator's spool, and an interruption lost everything. Neither will do for 60 TB.

**Who reads what.** The client lists the files, reads Delta's log or Iceberg's manifests, and settles the types. Workers get only a list of objects, each
checked against the places that an admin has named. If nodes read a table's log themselves, every path inside it would be a way to make them
call somewhere else. The price is that the client needs credentials too.

| How workers load | |
|---|---|
| Each builds segments from its own files | No shuffle, but every chunk would leave a crumb in every partition. Not built. |
| Each pushes rows to their partitions' homes | A lost home loses rows from every file. Not built. |
| **Each spools its rows, and builders pull their share from all spools** | The coordinator's own mechanism, in more places. `6c46227`. |

    make bench-import      # 32 million rows in 64 files, from moto, just after 6c46227

| Read by | Workers | Seconds | Core-seconds: client | coordinator | busiest worker |
|---|---|---|---|---|---|
| the client | 16 | 11.2 | 5.6 | 10.7 | 1.8 |
| the workers | 1 | 8.7 | 0.4 | 0.2 | 27.0 |
| the workers | 2 | 8.3 | 0.3 | 0.2 | 15.9 |
| the workers | 4 | 6.7 | 0.3 | 0.2 | 7.1 |
| the workers | 8 | 7.6 | 0.4 | 0.3 | 4.1 |
| the workers | 16 | 9.0 | 0.4 | 0.3 | 2.8 |

The busiest node's work falls 9.6 times with 16 workers, and the coordinator's is gone. **The seconds do not fall**: all ran on one machine of 32 cores,
at a load average near 100, and one worker may use several of them. It has not been measured on separate machines.

**Resuming.** Keeping unfinished segments outside the catalog would need their own protection from the sweep, their own repair and their own record.
A staging table has all three already, and keeps each entry of the log small. The list of files that a table has had, which `sync` needs anyway, says
where to resume.

**A lost reader.** Builders first waited out their 20 s for its spools. The coordinator now watches the readers, and fails the part at once.

**Libraries.** `object_store`, and `delta_kernel` for the log alone, so that Delta's files go through the same reader as any others. The `iceberg` crate (0.11) is on
Arrow 58 and we are on 59, so manifests are read with `apache-avro`, and what that reading does not understand is refused.
