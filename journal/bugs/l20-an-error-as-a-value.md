# L20: PostgreSQL clients were sent an error as a value

**How it showed.** A loaded `infinity` reached psql as the cell "ERROR: Cast error".

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Arrow's formatter writes its errors into the text.

**Fix.** Every way in writes text through `server/cells.rs`. An infinite date or time is written as `infinity`, and in binary as
PostgreSQL has it. Any other value that cannot be written fails the query. A zero byte in a column's name, which broke the
protocol, is escaped.

**Test.** The two `test_L20_` tests in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, selected, cast, joined to text and copied infinite dates, and years BC and beyond 200,000. Each gave its value or failed the query.
