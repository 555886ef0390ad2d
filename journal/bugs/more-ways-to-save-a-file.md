# More ways to save a file (FA06, FA29, FA37, FA40, FA51, W07)

**How it showed.** `08:00-10:00` became 18:00, and `1,657 $` became 1657. A list of one column gained NULLs from CR CR LF, and its header as a value. Two sound files were refused for wrong causes. In JSON, `--skip a` dropped a key `a.b`.

**Found by.** A model tester of files and connectors. The W ids were admitted by the documents.

**Cause.** Each rule had been written for the commoner form alone.

**Fix.** What is ambiguous is refused with its flag. The others load: a dollar sign after an amount or among semicolons shows no separator, and a delimiter that all rows use alike beats one that only the header has.

**Test.** Those with these ids in tests/defects/test_guesses.py.

**Cost.** `2026-03-01 08:00-05:00` needs `--type`. A list of one column that has its own name as a value needs `--header yes`.

**Also mended**, from what that tester saw and wrote no test for: a line of dashes under the header, an empty line below the footer of one column, HTML after an empty line,
and a column of `--type VARCHAR` that counted as proof of a decimal point.
Two ditto marks joined two rows, and are refused in a file with tabs. Doing so among commas refused sound CSV. Variants of a list of one column showed that comments above it loaded too.
