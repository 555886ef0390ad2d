# Totals loaded as rows, and rows were dropped as totals (FA02, FA03, FA04, FA34, FA35, FA46, W13, W14)

**How it showed.** A pivot table's subtotals doubled its sums even with `--totals skip`, and that flag silently dropped `3,Total Quality Logistics,410`.

**Found by.** A model tester of files and connectors. The W ids were admitted by the documents.

**Cause.** A subtotal was known only by where its label stood. The first and last rows were judged alone, by any one field, and by one batch.

**Fix.** A row that has a word for totals in any field, or lacks a key, is compared with the sums of its group (`csv/totals.rs`). A file's other totals vouch for a row that they count in. A row of which only a part adds up is refused, and each that is left out is named.
Summing every file on a thread of its own took two fifths more processor time when it was tried. So sums beyond one batch are kept only in a whole survey, which a row that dwarfs its neighbours calls for.

**Test.** tests/defects/test_totals.py.

**Cost.** `--totals skip` reads the files twice. Each field of each row gets a glance, where four did. An unlabelled subtotal of one row, or of a few that come to at most 100, still loads as data, since that happens by chance.

**A first attempt refused too much.** Of 2,000 random tables with values such as `total` and `sum` beside small numbers, it refused 47 that had loaded. So a word that its group has too is a value,
and a bare label with a number before it needs every amount to add up.
A second model tester found orders with no customer refused, at prices such as 100, 100 and 200 (FC02). Small multiples of one price are no evidence, and nor is one equal amount.
Rows with no label have since got [one rule over the whole file](subtotals-with-no-label-loaded-as-data.md).
