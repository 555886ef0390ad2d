# V03 to V06, U13: a table's columns were matched otherwise than its specification says

**V03.** The Delta kernel parses `delta.columnMapping.mode` only in lower case, and Spark in any, so `NAME` loaded NULLs. The loader parses it
itself, and takes the partition columns from the log and not from the kernel's physical schema. Where the protocol does not allow mapping, the specification says to ignore
the property. Doing so would load NULLs from any writer that went by the property, so such a table is refused if the two names of any column differ.

**V04.** Default values were sought while Arrow types were built, which stops at a list. They are sought in every field.

**V05.** Adopted Iceberg files were matched by the columns' present names, in any case. The name mapping gives their fields ids first, and from there on every
file is matched by id alone. That replaced a second way of matching, by paths. With no mapping the file is refused: keeping the present names as a fallback
would swap two columns whose names had been swapped.

**V06.** The Avro library refuses field names that are not ASCII. It is given a validator that takes any.

**U13.** One field with no id was taken for a file with none. A file has none only if no field has one.
