# Grants, sign-in and the history of queries

**Grants** were first checked on the names in a statement's text, so that a view could share a part of a closed table. But the text
that was checked was not always [the text that was planned](bugs/s01-grants-checked-on-text.md). They are checked where the planner
resolves a name, which knows whether the name is the reader's own or a view's.

**Sign-in** ends in a token of our own. Accepting the provider's ID tokens everywhere would have put its keys, and so the network,
into the check of every statement, and such tokens last for minutes, where psql needs a day. The price is that a session
outlives a change at the provider.

**The history** is about 400,000 rows a day at the brief's load.

| | |
|---|---|
| In each coordinator's memory, gathered when asked | No audit log: it is bounded, and a restart loses it. |
| In the catalog | A consensus write for every query, and every coordinator holds all of it. |
| A load for each query | It costs more than the query. |
| A file on each coordinator, loaded into a table now and then | Chosen. The table has copies, backups, SQL and estimates for nothing. |

Loading on demand, as well as every ten minutes, keeps it fresh without a trickle of small loads.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Sharing through a view

A reader who may not read all that a view names learns only its rows, and how long they take.

- Their conditions and expressions are computed after the view's, so those rule out none of its table's segments.
- Their queries have no estimates, since every interval rests on what is known of whole segments. The exception is a view
  that only picks columns of one table, and hides no row. Its plans call that table by the view's name.
- An error gives only its code. `rows_read` is 0, except in the history, `EXPLAIN` shows the view as a table,
  and `SHOW VIEWS` leaves out its SQL.
- A query of it cannot be resumed once it has been replaced or dropped, and no transaction's snapshot shows it any longer.

Only its author or an admin replaces or drops a view, and only an admin if some view of what is closed to the author reads it. An admin's view
reads whatever bears the names in it. A loader's lends only the tables and views that it was made of: if one is dropped and made again,
its readers need a grant on the new one until the view is replaced. It goes by the grants to its author's name, and to the groups that they were in when they made it and are in still.
The tokens file says which those are, so somebody with no token has none. For a provider's user it is their last sign-in, and after 30 days without one they have none.
A view lends its own author nothing. A restored one keeps its author, and goes by the backup's groups until that user is given a token here. One that had stopped lending is restored closed, and so is one that would lend something of the new cluster's own, or that reads something closed together with a table or view that is not as the backup has it.
While a restore runs, each such view is there as a placeholder that cannot be read. One that is broken off leaves those, for the next to replace.

A view records which columns its names stood for. An `ALTER TABLE` that would make them mean others is refused, and so is renaming a column that it takes by its place, as under `AS t (a, b)`.
If they come to mean others anyway, as when its table is made again, it lends nothing, nor does any view over it, until it is replaced or the columns are as they were. It is restored closed.

A view sees only the columns that its tables and views had when it was made, by their names. So its `*` gains no column that is added, and loses one that is renamed or dropped.
`CREATE OR REPLACE VIEW` takes in the new ones. A backup keeps this record.

A view that an earlier release stored sees the columns that its tables had at the upgrade. If it has a `*`, it stops lending once a view under it is replaced. If that release did not record
what its names stood for, it also stops once any of those columns is dropped, renamed or moved. Replace it to go on.

A release or a backup that did not record who made a view cannot say whether a loader planted it. Such a view lends nothing that is closed at the upgrade or
the restore: its readers get `forbidden` until an admin has read its SQL in `SHOW VIEWS` and run `CREATE OR REPLACE VIEW`. Its grants stay.

Whoever fills a table that a view filters by decides which rows that shares. So a loader may not create, alter or add rows to a table that a
view reads together with something closed to them. To let them, either grant them that too, or do all of this: close the table to `PUBLIC`,
grant it to them, and close to them the view and the views of it. A load that has already begun is refused when it comes to commit.
