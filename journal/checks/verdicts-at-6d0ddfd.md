# Verdicts

*Held* means only that these runs found nothing, and they seldom cover every clause. The open known issues were not run again, and are not counted.
*Storms* and the finds are in [the tester's report](finds/core-again.md). The *earlier checker* is that of the promises, run once on all four scenarios.

| Promises | Verdict | How |
|---|---|---|
| B4 | broken: RD02, RD03 | Files counted beside a dead or read-only disk |
| B28 | broken: RD09, RD07, RD06, RD02 | Stray rows; a dead disk and then a lost one |
| D10 | broken: RD08 | Expired rows return. Held in the storms |
| D11 | broken: RD06, RD08, RD09 | Undo beside a retention |
| D13 | broken: RD09, RD07, RD06, RD05 | Stray rows; a frozen leader. Clocks were not moved |
| D15 | broken: RD01, RD10 | A full catalog; a busy table |
| D19 | broken: RD04 | One full worker |
| D50 | broken: RD05 | Upkeep stops. No wrong answer |
| D54, D66 | broken: RD02 | `status` beside a dead disk |
| D83 | broken: RD01 | A hang in place of the error. No failed change ever showed |
| D100 | broken: RD10 | A batch hangs. Every batch was whole or absent |
| B2 | held | Storms: power cut to some or all ext4 disks |
| B3, B27, D55, D56, D57 | held | Storms: disks and whole catalogs rolled back or emptied |
| B5, B7, B8, B14, B26, C4, C5, D5, D6, D9, D12, D17, D18, D23, D24, D28, D53 | held | Storms (each exact answer against the record), and the earlier checker |
| B9, B11, B17, C13 | held | Storms (resumes; 98.1% of 3,740 first intervals), and the earlier checker |
| B12 | held | 496 of 500 first intervals of one query |
| D14, D61 | held | Storms: exports and restored backups against the record; not the checksum or the refusals |
| D16, D59, D60, D124 | held | One run each: a drop; a restart, add and retire under load; a repeat after a restore |
| D37, D98, D103 | held | Storms: failed batches, REPEATABLE READ, cancelled changes; not every clause |
| D63 | held | 200 queries at once; not the 429s |
| D67, D82, D84, D99, D102 | held | One or two refusals each, by hand; not every clause |
| B1 | held | Earlier checker; storms with wiped disks, and a worker down at the end |
| B6 | held | Earlier checker, `one_snapshot` |
| B10, B13, B23, C9, D26, D30, D92 | held | Earlier checker, `intervals_cover` |
| B15, B29, D20, D62, D129 | held | Earlier checker, `reaches_exact` |
| B16, C18, C19, C20, C21 | held | Earlier checker, `well_formed` |
| B18 | held | Earlier checker, `fractions_are_true` |
| B19, D58 | held | Earlier checker, `no_narrowing` |
| B20, C24 | held | Earlier checker, `cancel_ends_the_stream` |
| B21, B22, D35 | held | Earlier checker, `cancel_stops_the_work` |
| B24, C10 | held | Earlier checker, `estimates_are_fresh` |
| C2, C3, D51 | held | Earlier checker, `nodes_stay_up` |
| C6 | held | Earlier checker, `used_ids_are_refused` |
| C11 | held | Earlier checker, `stops_only_when_usable` |
| C12, C22, C25, D4, D29, D34, D36 | held | Earlier checker, `exact_is_exact` |
| C16, D120 | held | Earlier checker, `first_line_at_once` |
| C17 | held | Earlier checker, `a_line_each_second` |
| C23, D41, D43 | held | Earlier checker, `grants_hold` |
| D3, D116 | held | Earlier checker, `changes_go_through` |
| D7, D38 | held | Earlier checker, `whole_and_once` |
| D21 | held | Earlier checker, `projections_catch_up` |
| D27 | held | Earlier checker, `fractions_never_fall` |
| D52 | held | Earlier checker, `no_bugs_reported` |
| B25, B30, B31, B32, C1, C7, C8, C14, C15, D1, D2, D8, D22, D25, D31, D32, D33, D39, D40, D42, D44, D45, D46, D47, D48, D49, D64, D65, D68, D69, D70, D71, D72, D73, D74, D75, D76, D77, D78, D79, D80, D81, D85, D86, D87, D88, D89, D90, D91, D93, D94, D95, D96, D97, D101, D104, D105, D106, D107, D108, D109, D110, D111, D112, D113, D114, D115, D117, D118, D119, D121, D122, D123, D125, D126, D127, D128, F1, F2, F3, F4, F5, F6 | not checked |  |
