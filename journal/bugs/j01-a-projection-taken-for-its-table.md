# J01: a projection was taken for its table

**How it showed.** After any DELETE, a join that looked up a projection returned the sums of its table's columns, marked exact. Two projections of one table were
confused likewise.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Workers know an index by its table's *edition*: the marks of its last loads, and its number of rows. A DELETE gives the table and every
projection that it spares the same mark, and they have as many rows.

**Fix.** An edition names its table too, by id and name, and includes no edition of another. Every key of an index is now made in one function,
`describe_lookup`, which must name each field of a lookup and of an input in order to compile.

**Test.** `test_J01_*` in `tests/defects/test_joins.py`: a hash lookup, an index lookup, and two sibling projections.

**Cost.** Eight bytes for each input in a task. The node protocol goes from 9 to 10, for this and the other fixes of its kind. Nothing stored changes.

**Who tried to break it.** A second engineer, who did not write it, checked joins of five shapes against DuckDB across renames, swapped columns, a table made anew, corrections and two growths, resuming each on another coordinator with a worker killed. All 135 answers were right.
