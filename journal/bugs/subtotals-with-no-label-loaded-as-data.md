# Subtotals with no label loaded as data (W14, FC01, FC07)

**How it showed.** A sheet with subtotals such as `A,,155` loaded at three times its sum if one group was small, even with `--totals skip`. So did a `ROLLUP` with numeric keys, with `NULL` for a key, or with averages.

**Found by.** A model tester of files.

**Cause.** Each row was judged alone, as it was read. One small sum is no evidence, so it was kept, and then spoiled the sums of all later groups.

**Fix.** That rule is gone. `csv/subtotals` tries each key, each column of amounts and three layouts: below the group, above it, and anywhere with the group's keys. It counts the evidence of the whole file in bits,
less what the rows that do not add up would give by chance. Only then is any row a total. A long file is searched only if one of its batches gives a reason.

**What else was considered.** That the rows which lack a key sum to a multiple of the others needs no groups, but is true by design of a ledger or of paired events.
That most such rows add up would miss a sheet whose data lacks that key often. At first a sum that was right to a cent counted in full, and prices that end in .99 then refused 6 of 5,000 files.

**Test.** `test_subtotals_do_not_load_as_data` and the two after it in tests/defects/test_totals.py, and crates/lake/tests/files/subtotals.rs. That was run once with 20,000 files of each kind.
Of the files of data, which are short, lack up to half their keys and have few different prices, 3 were refused: two amounts happened to make an exact third. One report was missed, for a slip that was then mended.

**Cost.** `--totals skip` reads a file two to six more times. A file in which a key is missing has its first batch or two summed once more.

**What is left.** `Ann,100 / Bob,150 / ,250` is three orders in one file and a subtotal in another, with the same bytes. It loads as data.

**Also mended.** `Suma` and a few such words mark a total where it adds up, and pandas' `All` does beside means. `Paris,Total,1.79` under `Paris,Shell,1.81` is data, since it can be neither a sum nor an average.
