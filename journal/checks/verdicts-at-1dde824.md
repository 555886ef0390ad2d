# Verdicts on the promises

From an hour of tests of the core. *Held* means that the named check saw no breach. Other testers' finds are not counted here, and of the known bugs only those whose tests were run again.

| Promises | Verdict | By |
|---|---|---|
| B3 D117 | broken | Only by the known SE01 to SE03, in or near the caveat of B3. Plain rollbacks and emptyings of the catalog held. |
| B4 | broken | RF02 |
| B15 D60 | broken | RF03 |
| B28 | broken | RF01, RF06, RF08, RF09 |
| D3 | broken | RF07 |
| D11 | broken | RF02, RF06, RF08, RF09 |
| D13 | broken | RF01, RF06, RF09 |
| D15 | broken | RF04; known OB04, OB05 |
| D19 | broken | RF04; known RB05 |
| D46 | broken | Known PE09, PE10, PE14 |
| D50 | broken | RF05; known FD11 |
| D56 | broken | RF05; known SE01 to SE03 |
| D66 | broken | RF02; known SC06 |
| B1 B5 B7 B8 B14 B17 B26 B27 C5 C13 D9 D10 D12 D14 D17 D18 D24 D28 D53 D54 D57 D83 D116 | held | The checker of promises, and the tester's storms of six writers on one table, with renames. SQL in breadth was not checked, nor the loss of four of seven mirrors. |
| B2 | held | Storms with 31 cuts of power to one, three or all nodes, on XFS, Btrfs and ext4. |
| B6 B9 B10 B11 B13 B16 B18 B19 B20 B21 B22 B23 B24 B29 C2 C3 C4 C6 C9 C11 C12 C16 C17 C18 C19 C20 C21 C22 C23 C24 C25 D5 D6 D7 D20 D21 D23 D26 D27 D29 D30 D34 D35 D36 D38 D41 D43 D51 D52 D55 D58 D61 D62 D92 D120 D129 | held | The checker of promises: all scenarios with seed 9141, `etcd` and `flicker` with 77. Only the parts that PROMISES.md says it judges. |
| B12 B32 C10 C14 C15 D4 D16 D63 D67 D81 D82 D84 D98 D99 D103 D124 D127 | held | One direct trial of the main claim of each: 300 repeats for B12, 120 raced cancels for D103, 200 queries for D63. Their other clauses were not tried. |
| D37 D100 | held | Batches that commit or fail in the storms, and one direct trial. |
| D64 | held | Storms with clocks 50 minutes and 800 days off. But see RF01, and a node that starts in 1970 serves only once its clock is set. |
| D118 | held | The project's test_quorums, and a storm on seven workers with retirements and catalog rollbacks. |
| B25 B30 B31 C1 C7 C8 D1 D2 D8 D22 D25 D31 D32 D33 D39 D40 D42 D44 D45 D47 D48 D49 D59 D65 D68 D69 D70 D71 D72 D73 D74 D75 D76 D77 D78 D79 D80 D85 D86 D87 D88 D89 D90 D91 D93 D94 D95 D96 D97 D101 D102 D104 D105 D106 D107 D108 D109 D110 D111 D112 D113 D114 D115 D119 D121 D122 D123 D125 D126 D128 F1 F2 F3 F4 F5 F6 | not checked |  |
