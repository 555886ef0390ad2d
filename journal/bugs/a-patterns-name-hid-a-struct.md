# The name that a pattern was given hid a struct

**How it showed.** In the embedded cluster, `SELECT event.id FROM 'event/*.json'` gave the row's own `id`, and not that of the struct `event`.

**Found by.** An engineer who compared embedded queries with DuckDB's.

**Cause.** The files were called `event` unless another table of the query was.

**Fix.** They are not called so if any of its files or tables has a struct of that name. `'event.json'` still is, as in DuckDB.

**Test.** `test_the_name_that_a_pattern_is_given_` in tests/defects/test_lake.py.

**Cost.** A request for the columns of each table of such a query.

**Who tried to break it.** A second engineer, who did not write it, ran nine such queries, and got no wrong answer. But five that were answered before are refused until the files get an
alias, such as `SELECT price.id FROM 'price-1.csv'` where there is a column `price.1`.
The name is now withheld only if the query's text has one of that struct's fields, its `*`, or a comment. The test has that case.

A second engineer, who did not write it, ran 14 such queries, with quotes, capitals and spaces. With a comment between a struct and its field, two took the file's column, which the build before had not. That is why a comment counts.

A third engineer, who wrote no fix, ran those 14 again at `ee0e3bf`. Nine were answered rightly, the two with a comment among them. Five were refused: `price.id` beside `price.net`, a `*` of either name, `(event).id` and `event['id']`.
