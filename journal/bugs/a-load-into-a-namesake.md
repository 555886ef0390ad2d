# A load made a second table where SQL saw one

**How it showed.** `CREATE TABLE Orders`, `ballpark load Orders` and `SELECT COUNT(*) FROM Orders` gave 0, though the load was acknowledged. So did `public.items`.

**Found by.** A tester of the clients.

**Cause.** SQL folds a name to lower case, and drops `public.`. A load takes it as it is written, and so created another table.

**Fix.** A load does not create a table if SQL takes that name for another table or view. The refusal names it. A restore still brings back both.

**Test.** `test_a_load_makes_no_second_table_of_a_name_that_sql_takes_for_another` in `tests/defects/test_writes.py`.

**Cost.** To have both, create the second with SQL, in quotes.

**Who tried to break it.** A tester who did not write it tried 14 names by `load`, in parts, with `--replace` and from Python. Capitals, quotes and `public.` were
refused, and a restore brought back both of two namesakes. `ballpark.public.orders` still made a second table.
Another tester who did not write it tried 15 names, with and without `--replace`. Capitals and `public.` were refused. `"Mixed"` in its quotes, `"public"."orders"` and `ballpark.public.orders` still made a second table.
A third found that a name in backticks did. It is refused too now, in the same test.
A fourth, who did not write that, tried nine spellings, six with backticks. None that SQL takes for an existing table made a second.
