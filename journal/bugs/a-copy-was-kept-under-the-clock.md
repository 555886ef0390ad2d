# A file's copy was kept under a condition on the time (CB25)

**How it showed.** `read_csv('a.csv', "where" = 'ends > now()')` gave the rows of its first asking until the file changed.

**Found by.** A model tester of the clients.

**Cause.** The copy is named by the text of the options.

**Fix.** That option may not read the clock. The query's own WHERE can.

**Test.** `test_CB25_*` in tests/defects/test_sources.py.

**Cost.** Such a query is refused.
