# What a JSON column and an Iceberg load let in

GA27 to GA29, found by a model tester of other programs' formats.

| How it showed | Cause | Fix |
|---|---|---|
| GA27: a document that was cut short was stored in a `JSON` column | It was cast as any text is | A statement's values go through a guard, and a load's rows are checked as they are routed |
| GA28: OAuth's `invalid_scope` was reported as a wrong address | Only the catalog's own form of an error was read | OAuth's code and description are shown, with the variable to set |
| GA29: a table of format 9 was read as one of format 2 | Nothing looked at `format-version` | Any but 1 to 3 is refused. The deletes and defaults of format 3 were refused already. |

The obvious place for the first was where every row is conformed to its table. That would have made a backup with such a text impossible to restore. So a backup's rows are not checked.

**Test.** `GA27` in tests/defects/test_logical_types.py, and `GA28` and `GA29` in test_lake_tables.py.
`test_a_string_keeps_its_quotes_in_a_column_that_is_named_json` had relied on the bug, by putting a bare `abc` into a JSON column. It now loads that into a `VARCHAR`, and asks that the JSON column refuse it.

**Cost.** A load scans each JSON value once more. Other columns pay nothing. It was not measured.
