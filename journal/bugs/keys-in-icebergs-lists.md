# Lists of an Iceberg table had stale keys, or were refused for sound ones

**How it showed.** In an adopted file, a field inside a list that had been renamed came under its old name, and a dropped one came back. And a list whose field was
called `unit price` was refused as renamed.

**Found by.** An engineer who compared loads with what the files' own readers give.

**Cause.** A field with no id was believed to have kept its name. Iceberg's writers spell a name as Avro would allow, `unit_x20price`.

**Fix.** A field with no id must be at a path that the table declares. One with an id may have Avro's spelling, and is stored under the table's.

**Test.** `test_a_list_in_an_adopted_file_` and `test_a_key_that_iceberg_spells_` in tests/defects/test_lake.py.

**Cost.** A load tells workers those paths, in a field that an earlier release ignores. The embedded cluster loads its copy of a Delta or Iceberg table once more.

**Who tried to break it.** A second engineer, who did not write it, loaded lists of lists, maps and lists in structs, adopted and written, with spaces in their names and after an added
field. All were right. A written list with nine odd keys, among them `a²` and one in Hindi, is still refused as renamed, and an adopted one whose own name has changed is refused as before.
In an adopted file, a field that is dropped and added again under its name keeps its old values.
