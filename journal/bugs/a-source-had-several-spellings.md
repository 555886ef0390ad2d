# A source had several spellings, and a file's owner was guessed (FA12, FA13, FA27, FA28, FA30, FA31, FA41, FA42, FA47, FA48)

**How it showed.** `s3a://` beside `s3://` loaded each file twice, and `s3://lake//in` lost some. `--follow-deletions` deleted a backfill that lay beside an Iceberg table's files. `'in/*/'` matched files, `_day=2.csv` was not hidden, and a partition that linked to another's file was left out.

**Found by.** A model tester of files and connectors.

**Cause.** Names were compared and cut as the user had written them. Whose a file had been was guessed from the folder that it lay in.

**Fix.** `store::canonical` gives a place one spelling, for sources, manifests, `--allow-source` and recorded names alike. The version of a table's file ends in a hash of that table's folder (`list/version.rs`). Links are the same file only in the same partition. A Delta table's `maxColumnId` shows a dropped column. An export refuses the name of a folder.

**Test.** Those with these ids in tests/defects/test_sync.py and test_sources.py.

**Cost.** A table's file that an earlier release recorded counts as the table's only under its folder. If one that lay elsewhere goes, `sync` refuses until a `load --replace`. An earlier release's `sync` takes the longer versions for changed files. An export makes one more request.

**Twins.** A model tester of the clients found that Azure's ETag has two spellings, with quotes and without (CB21). Quotes are left out of the comparison. An object's size is
part of its version, for stores that give all objects one tag. A `sync` in one part drops the parts that an earlier one left.
