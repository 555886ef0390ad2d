# A guess was not held against the rest (FA05, FA07, FA08, FA09, FA17, FA18, FA22, FA36, FA43, FA44, W15, W16)

**How it showed.** The same rows gave another table in another order, among more files, or in two loads. Amounts became texts, `1.200` became 1.2, and yen were added to dollars.

**Found by.** A model tester of files and connectors. The W ids were admitted by the documents.

**Cause.** Only a value that did not fit its type called for a second look, and anything fits a text. A table kept nothing of a survey but its types.

**Fix.** Each batch is checked for what might have changed the survey's mind (`survey/guess.rs`). Such a check decides nothing: it has the whole load surveyed, so there is one set of rules.
What a survey found beyond the types (a currency, a column with no value, its notations) is recorded after the version of the load's first file (`findings.rs`). Later loads are held to it (`survey/earlier.rs`), and staged parts that were read otherwise no longer match.
Metadata on the column was the other place for it. That would follow a renaming, but not an undo or a replacement, and every change of it would be one of the schema.

**Test.** tests/defects/test_guesses.py.

**Cost.** A load in doubt reads its files three times, even from a bucket. The checks take a glance at each text, and a second parse of quoted numbers in JSON. `1.200` beside `950` needs `--decimal`.
Findings go by a column's name, so a renaming loses them, and tables that an earlier release loaded have none. The order to read files has more fields, and so is of protocol 13.

**Who tried to break it.** A second model tester. Only the first load recorded a finding, so its undo forgot it, and no flag let a second currency in. Each load records its own, and `--type` does.
A column that SQL has filled still counts as untyped, until one load gives `--type`.
