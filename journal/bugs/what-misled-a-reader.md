# What misled a reader, in the console and the terminal

Found by models that tried both as a new user would.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| JB01, JB02 | A saved query lost its sign, its width and its columns, and one with a share of the groups was not saved. | It had room for one number and `largest`. | It keeps the whole rule, in the stored comment that has `largest`. A link has the columns. |
| JB03 | A stop at ±5 or at a sign read "within ±35848.32%". | The verdict knew only the relative error. | Such a stop names its rule, in the terminal too. |
| JB04 | Of three small lanes that were sought in turn, the export had the last. | Each search replaced the focus. | It adds to it. |
| JB06 | The banner said ±1% over a sorted row of ±2.3%. | A sort widens the rows. | The banner says so. |
| JB07 | With *Chart* ticked, a change showed "no numbers to chart". | Its outcome was taken for rows. | It is shown as text. |
| JB08 | By month and lane, a focus went to the month. | It took the first key. | It takes the key with the most values. |
| JB09 | `2026 Q1.csv` got a name that SQL needs quotes for. | It began with a digit. | It gets a prefix. |
| JB09 | A refused upload advised `--encoding` or `--totals`, and the dialog had no place for them. | It took only a sheet and lines to skip. | It takes the flags that settle a doubt about a file, read by the command's own parser. |
| JU06, JU07 | A CSV did not say that it may lack groups, and lost its bounds if its query ended exact. | Its columns went by its first row. | They go by `until`, and the notice says what is missing. |
| JU08 | The tutorial's bid doubled at a second run. | A load appends. | It drops the table first. |
| JU09 | "Did you mean Bid2027?" was just what had been typed. | The hint had no quotes. | It is spelled as SQL. |

**Tests.** Those ids, in `tests/clients/test_console_claims.py`, `test_console_session.py` and `tests/defects/test_first_week.py`. JB08 is a part of JB04's test, and JB09's is in `tests/clients/test_uploads.py`.
A test in `test_terminal.py` knew an exact answer by its lack of bounds, and now does by their being equal.

**Cost.** None. A saved query that has only a share and `largest` is stored as it was.
