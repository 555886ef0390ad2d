# D13: a coordinator that could not be told of a change missed its loss

**How it showed.** One coordinator could not reach another, which went on reading the catalog. Between two of its reads a row was acknowledged,
and the catalog put back. It answered without the row until a witness announced itself, and for good if none could.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [An acknowledgment](d13-sleeping-through-a-rollback.md) does not wait for a coordinator that is out of reach, and that one had not lapsed.

**Fix.** Where there are several coordinators, each read for a client also asks three workers for [their marks](d14-a-witness-rolled-back.md), side by side with
the read of the log, and takes the first two replies. If the log lacks what they have been told, it catches up first.

It goes ahead if no worker answers in 200 ms, since a query must say `waiting` in an outage. To be misled, a coordinator must then be cut off from the
other and from those workers, while the catalog is swapped under it without a failed read. Having each acknowledgment wait out a lapse would close that too,
but would add 1.2 s to every write for as long as any coordinator is down.

**Test.** `test_D13_a_coordinator_that_could_not_be_told_*` in tests/defects/test_catalog.py.

**Cost.** Three small calls for each query, and up to 200 ms if two of those workers have just stopped answering.

**Who tried to break it.** A tester who did not write it killed, paused and stopped nodes at random under writes and reads through two coordinators, on both
catalogs, and emptied or rolled back the catalog, with a worker down or the coordinators' folders gone. None of 2,267 answers lacked a row. No link between
the coordinators was cut, so this says little of the fix itself.
