# S17: a table in a bucket made a load read a local file

**How it showed.** A Delta log named `file:///...`, and the operator's file was loaded.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Any URL in a log or a manifest was followed.

**Fix.** A table in a bucket may name only files and manifests in that bucket. For any table, a note tells of files outside its
folder.

**Test.** `test_S17_` in tests/defects/test_security.py.

**Cost.** A table whose files lie in another bucket is refused.

**Who tried to break it.** A second engineer, who did not write it, tried ten more spellings of a local file or another bucket in a Delta log, and an Iceberg manifest list. None was read.
A store's [redirect](load-follows-a-redirect.md) was followed, and that is fixed.
