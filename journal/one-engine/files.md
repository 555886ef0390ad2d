# Files, lakes, feeds and the console in one engine

Main had rebuilt how CSV finds its totals and how a guess is held to later rows. The growth work had added workbooks, Debezium's
records, columns' defaults and uploads on the older reader. The merge starts from main's reader.

## What each side lost

| Built twice | Kept | Deleted |
|---|---|---|
| Totals of a long CSV file | Main's `records/summing`, which passes the other side's tests | `Sums`, `FirstRow` and their thread |
| Strings that may be versions | Main's findings | `VersionCheck`, and the mark `NumberOrVersion` |
| Which new timestamps are instants | Main's | A second rule in `Seen::logical_type`, and a test helper that ignored the mark |
| The console's draft | Main's `draft.js` | `keepDraft` of `history.js`. The stopped query is still kept across a reload. |
| Views in the sidebar | Main's, among the tables, with completions | The section of views, and `GET /v1/views`. Its test now looks among the tables. |
| Quotes around a pasted token, the chart's measure, pandas being half imported | Main's | The other's |

## What the maps marked

| Place | Outcome |
|---|---|
| An upload lacked `with_local_times` | So it was. `test_an_uploaded_time_with_no_zone_is_local` |
| A sheet became CSV, so backslashes and thousands marks were guessed for it | A sheet is no longer printed. `test_workbooks.py` |
| Not in the map: main's *Carry on* compares `judged` with the menus, and knew neither a share nor columns | `judged` has both |
| Not in the map: a link with a share of the groups fell back to 20 groups in main's `chooseTarget` | It takes a share |

## Workbooks

A model tester found ten ways in which a sheet loaded wrongly and silently. All had one cause: its cells were printed into CSV, and
their types were guessed again.

- **A reader of its own for sheets** was not built. A sheet has the same titles, totals and notes as its CSV, and those 2,000 lines
  would have been written twice or lost. Instead the reader of records has two sources, and each of a sheet's fields carries its type.
- **calamine alone** does not tell a cell's format, or that the formulas were never calculated. `workbook/package.rs` reads those in
  a second pass, with the XML library that calamine itself uses.
- **A header of two rows is refused.** Reading it as one was considered. But a name that is merged over two columns looks the same
  above sub-names as above data, and a wrong guess would lose the first row.
- **A merged number is refused** until `--merged-numbers` says what it means. A year belongs to each of its rows, and a cost would
  count several times. A merged label or date belongs to each row.
- **Every formula is refused if the workbook asks to be calculated**, and not only the zeros that XlsxWriter leaves. A program that
  edits a template leaves old results that look sound. The workbook of `test_a_formula_may_give_an_empty_text` asked so, as all of
  openpyxl's do, and no longer does.
- **A column of digits in cells of text stays text**, and so does a number whose format pads it with zeros. Other texts are read as
  in CSV, so `980,50 EUR` is still an amount. Amounts that were typed as digits stay text too, and a note says so.

Of 65 altered copies of one workbook, none was seen to be misread. One had its whole numbers typed as text, which led to that note.

The same work showed a fault in JSON: under `--decimal comma`, the bare number 1.125 entered a BIGINT column as 1125.

## Feeds of changes

- **Debezium's declared types decide every column.** Only a NUMERIC with no scale needs a choice, which is `DECIMAL(38, 9)`. A DOUBLE
  would round silently, and more places would make products overflow. A finer value is refused, with the flag that rounds it.
- **`--where` on a feed may name only the key and the operation.** Turning each change that fails the condition into a deletion was
  rejected: in a feed of several tables, or under a condition on time, it would delete rows that the source has.
- **A deletion whose key may be a placeholder is refused**, if it is PostgreSQL's, has a zero or a default in the key, and nothing
  shows that the whole row was logged. `--whole-deletions` vouches for it.
- **Delta's feed must go by its commits.** A commit's changes have no order, so among equal versions a store beats a deletion, also
  across loads, and `update_preimage` deletes. With a version of the source's own that rule would be wrong, so such a load is refused.
  `test_the_later_change_counts_among_equal_versions_and_without_any` expected the preimage to do nothing, and now expects that refusal.

## A transaction that is cut in two

Under a deferred constraint, a row may take a key before another has left it. The reader follows that within one file. If the two records were in
different files, and the copy's key was not the source's primary key, the second deleted the newcomer. Now the deletion keeps the values of its old row.
The coordinator compares them with the row that would go, and refuses the load if they differ (`keys/old_rows.rs`).

- **Passing such a deletion over** was rejected. A row that is merely out of date differs too, and would silently stay.
- **Refusing the first record** was rejected. A row that takes an occupied key looks like any record that is delivered twice.
- **Comparing every deletion** was rejected. With no schema, PostgreSQL's placeholders are the columns' defaults and pass for values, so ordinary feeds would be refused.
  Only a file's first transaction can have begun in another file. An update of the key is compared in any transaction, since only a copy by another key meets one.
- **Remembering the last transaction's keys in the table** was not built. It has no bound, and the files of one load are read apart.

The price is a refusal where such a deletion meets a row that was changed in the copy, or has missed a change.

**A row that passes through a key.** If two rows have a key for a while, and the last to be written is the one that leaves, no record tells of the other again. It was lost, within one file too.
The reader now marks a deletion whose row took the key in the same transaction, and the coordinator compares it with whatever had the key *before* that row came.

- **Dropping both records** was rejected. A feed that was cut after the first and is then delivered again would leave that row under its passing key for ever.
- **Comparing every creation that is deleted later in the load** was rejected. An ordinary feed that is delivered twice would be refused.

**What could not be told**, until [most of it was refused](../bugs/a-newcomer-replaced-a-row-that-stayed.md). If such a transaction is cut across files, the first file's record looks like one that is delivered twice. Nor can an old row always be compared: the record may have no `txId`,
no loaded column may tell the rows apart, or it may be a deletion of PostgreSQL's with no schema. These are among the [limits](../../docs/limits.md#files).
The cure for all of it is to know the source's primary key, which only Kafka's keys have.
