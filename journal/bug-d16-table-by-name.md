# D16: a write made its table again after a rename or a drop

**How it showed.** `INSERT ... SELECT` during a `RENAME` put its rows in a new table under the old name. So did `ballpark load`.

**Cause.** The table was known only by its name until the rows arrived, and a publication knew it by nothing else.

**Fix.** An INSERT, a load and a publication carry the id of the table that they began with, and are refused if the name is no longer that table's. A load that is sent again is found in its table under the new name.

**Test.** `test_D16_*` in `tests/defects`.

**Cost.** A load over HTTP takes an optional `table_id`.

**Who tried to break it.** Nobody yet.
