# An INSERT copied closed rows into an open table

W32. Found by reading the manual, which admitted it.

**How it showed.** `CREATE TABLE` and `INSERT .. SELECT` showed everybody what `CREATE TABLE AS` keeps closed.

**Cause.** Only the latter compared readers.

**Fix.** The INSERT is refused, for admins too. Narrowing the table's grants, as is done for a new one, would take away the rows that its readers already had. A view is the way to share on purpose.

**Test.** `test_an_insert_gives_closed_rows_no_new_reader`.

**Cost.** One more walk of the parsed statement. A job that filled an open table from a closed one needs a view.

**Who tried to break it.** A model tester of rights got no row out, but was refused for a WITH table with a closed namesake, and for `hr` beside `"group:hr"` (PC04). Both are mended.
