# What a file leaves in doubt

Model testers found these in earlier checks, and they were listed as limits. Each was looked at again, to see whether a refusal would end it.

## Refused

| How it showed | Cause | Fix |
|---|---|---|
| OH04: a text dump's `\n` was stored as written, even under `--backslash-escapes yes`. | That flag is for quoted fields, and `load` has no dialect for dumps. | Between tabs, a text whose every backslash is such an escape is refused. `COPY` reads the dump, and `--backslash-escapes no` keeps the text. |
| FD04: Spark's `\\` stayed doubled in a load that had no `\"`. | Nothing else shows the dialect. | A field that needs quotes, and has only doubled backslashes, is refused until the flag says. |
| W16: a `950` and a `1.200` in two later batches loaded as 950 and 1.2. | Each batch was judged with the sample alone. | A first `1.200` after the sample calls for a survey of every row, which sees both. |
| FA17: a copy of a table of dollars took euros. | A copy has no record of files, and so none of currencies. | Such a table refuses amounts with a currency until `--type` is given once. |

**Tests.** tests/defects/test_doubtful_files.py. It takes the place of the expected failures of OH04, FD04 and FA17, which accepted a refusal, and also checks each way out.

**Cost.** Sound files are refused too, and need the flag: a file with tabs that has `old\new` in a field, or a first load of `$1.50` into a table that SQL has filled.
Each batch of CSV is searched once for a backslash. A column whose only fractions are late and look like `1.200` makes its load read everything twice. None of it was timed.

## Left open

In each, the same bytes are right under either meaning, so the only fix is to refuse the sound case too. That was weighed, and not built.

| Bug | The sound case that has the same bytes | Why it is not refused |
|---|---|---|
| W14: `100`, `150`, then `250` with no key | A real row with a NULL key | Small numbers add up by chance in most files that have NULL keys. Those that chance does not explain are refused already. |
| W15: `1.10`, `1.20` | Prices | That is how money is written. |
| W16: only `1.234`, `2.500` | Any export of a `DECIMAL` with three places | That is the plain spelling of CSV, and DuckDB's default decimal. |
| W17: a lake table's file with no mark | Any Parquet file | The deletions are in other files, of which this one says nothing. |
| W08: `0.12345` into an earlier release's bare `NUMERIC`, or `0.999999999` into a `FLOAT` | A declared `DECIMAL(18, 3)`, and any `FLOAT` | SQL rounds into both, as DuckDB and PostgreSQL do. A refusal would fail every `INSERT` of a quotient. |
| W18: `opens <= '12:30'` on an earlier release's times | A column of texts | That release stored both as the same type. |
| FA17, in an earlier release's table, or a copy that has had a file since | A table whose files had plain numbers | Neither has a currency in its record, and one load may mix plain numbers with amounts. |
| W24: a long load that left no note | A finished load, after which the same command must load again | The catalog is the same. |
| W25: a backup with no ids | | Its restore is refused already, unless `--without-load-ids` accepts just this. |

### Why no rule can do better

A load sees a file's bytes, its flags and the table. Each row above gives two users who send the same three, and want different tables. So any rule gives both the same: one's table, or a refusal.
The only choice is whether to refuse, and a refusal is of both users. It was judged by who the second is:

| Bug | A rule that passes its test must refuse |
|---|---|
| W14 | Every file in which a row with a NULL key happens to equal the sum of those above it |
| W15, W16 | Every column of prices that end in 0, and every `DECIMAL` with three places, such as Ballpark's own CSV of one |
| W17 | Every Parquet file that is named by itself |
| W08 | Every quotient that is inserted into a `DECIMAL(18, 3)`, and every double that is loaded into a `FLOAT`. The column's type is the user's word that it may round. |
| W18 | `'12:30:00' <= '12:30'` of two texts, which is false in DuckDB and PostgreSQL. Its test asks for true. |
| W24 | Every second `load` of a file, which is documented to load it again |

For W08, W18, W24 and W25 the fact that would tell the two apart was never stored, and this release stores it. So they end with the last table or backup of an earlier one.
