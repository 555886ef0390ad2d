# L31: a view or a DELETE reached the copy of a file

**How it showed.** A view of a file went stale, and a DELETE changed what later queries of the file saw.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The copy's name was put into statements of every kind.

**Fix.** Only a query, an INSERT or a CREATE TABLE AS may name a file. Any other statement is refused before anything is loaded.

**Test.** `test_L31_` in tests/defects/test_lake.py.

**Cost.** A view cannot name a file.

**Who tried to break it.** A second engineer, who did not write it, named a file as the target of an INSERT and in the subquery of
a DELETE. Both were refused.
