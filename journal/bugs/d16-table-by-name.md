# D16: a write made its table again after a rename or a drop

**How it showed.** `INSERT ... SELECT` during a `RENAME` put its rows in a new table under the old name. So did `ballpark load`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The table was known only by its name until the rows arrived, and a publication knew it by nothing else.

**Fix.** An INSERT, a load and a publication carry the id of the table that they began with, and are refused if the name is no longer that table's. A load that is sent again is found in its table under the new name: by the table's id or, if it created the table, by a load id that the client drew at random.

**Test.** `test_D16_*` in `tests/defects`.

**Cost.** A load over HTTP takes an optional `table_id` and `id_is_random`.

**Who tried to break it.** A second engineer, who did not write it, lost the replies to loads from Python and under a user's id, and held an attempt back across a renaming and a drop. [Each went in twice](a-resent-load-after-a-renaming.md).
