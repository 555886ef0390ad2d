# Subtotals in other words, and a mark for NULL in other digits (OF02 to OF04, OF17, OF18)

**Found by.** A model tester of the operator's tools. OF02 came with the fix of FE05.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| OF02 | `4199,North,,12345.67` under the accounts that it sums loaded as data. | Two values of its own made a row a payment. | A payment also has a date. |
| OF03 | So did `North,Sous-total,12345.67`. | The list lacked the word. | Any word counts whose rows add up (subtotals/worded.rs). Seven more are listed, for subtotals that are no sums. |
| OF17 | A last row `2026,World,` with the sum of all loaded as data. | A row that began with a number was never one of totals. | A key that all rows share is passed over, and a row of several sums needs no name. |
| OF18 | Payments were refused if their date came after the empty field. | Only the fields before it counted. | Texts count wherever they are. |
| OF04 | `--null=-99.9` left `-99.90`. | Texts were compared. | Numbers are, and their digits too outside floats. |

A word that only its sums mark must show 15 bits, and not 5.5, since every value of every field is a candidate.

A tester of these fixes found that `--null 00000000` took real zeros (PG01), that a `ROLLUP` with `MIN(day)` passed for a payment (PG02), and that
days such as `20260128` and a short price list were refused (PG03, PG15). Those are mended, as are two that the mends brought: a mark with a currency (LG02), and `MAX(day)` before the key (LG03). A ledger with no dates is still refused: it looks just like OF02.

**Tests.** tests/defects/test_lookalikes.py, which also loads 400 small files of chance sums.

**Cost.** A ledger with no dates, or a long table whose `gross` follows each `net` and `tax`, needs `--totals keep`. The amounts of each file's first 1,024 rows are parsed once more.
