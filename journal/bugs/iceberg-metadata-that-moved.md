# An Iceberg folder was loaded from stale metadata

**How it showed.** After `write.metadata.path` had been set, a load of the table's folder gave the rows from before that, though the newer metadata lay inside the folder.

**Found by.** An engineer who compared loads with what the files' own readers give.

**Cause.** Only the shallowest files under `metadata` were looked at.

**Fix.** The folder is refused if later metadata of the same table lies anywhere in it.

**Test.** `test_an_iceberg_folder_whose_metadata_has_moved_` in tests/defects/test_lake.py.

**Cost.** The table's other folders are listed, `data` too, and any metadata in them is read.

**What is left.** A move out of the folder cannot be seen. The commit that sets the property is written to the new place, so the folder is just what it would be
if nothing had moved and later writes had failed before their commits. Only the catalog knows, and refusing every folder would end loads by folder.
`test_an_iceberg_folder_whose_metadata_has_moved_out_*` in tests/defects/test_remnants.py is expected to fail.

**Who tried to break it.** A second engineer, who did not write it, moved the metadata two folders down, which was refused, and back, which loaded rightly. So did a folder with a copy of its
metadata, broken files and a circle of links. But a move into `data` still gave the old rows. And a sound table in a bucket, which loaded before, was refused for a key `logs//x.txt` in its
folder.
Both are mended, the second [with all odd keys](an-odd-key-failed-a-listing.md).
A tester who did not write it then moved the metadata to five more places on a disk, such as `data/a/b/c`, `data/k=1` and `.meta`, and each was refused. Odd keys were not tried again.
