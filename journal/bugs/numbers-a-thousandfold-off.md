# Numbers that were a thousandfold off (OH01 to OH03), and what is left (OH04, OH06)

**Found by.** A model tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| OH01: `1.200` after 100,000 rows of `950` went into a `DOUBLE` column as 1.2. A short file was refused. | Later rows were watched only if the sample had such a number. | They are watched whenever nothing has shown the separator. JSON's own numbers are not. |
| OH02: under `--type took=BIGINT`, equal durations of two Parquet files differed a thousandfold. So did timestamps. | Each file gave its own ticks. | The tick is recorded as a currency is, and a second one is refused. One fixed unit would have changed what earlier loads meant. |
| OH03: `--decimal comma` read a Parquet text `1.200` as 1.2. | Such texts were always read as plain. | `--decimal`, `--dates` and `--percent` hold for them. |

**Test.** tests/defects/test_units_and_marks.py.

**Cost.** One more look at each value of a column of fractions whose sample had only whole numbers. It was not timed.

**What is left.** Earlier releases recorded no tick.

OH04, and a `950` and a `1.200` in two later batches, were [refused later](what-a-file-leaves-in-doubt.md).

OH06: some files give better values than under `a220714`, so a repeat of their load is refused as another. The changelog lacked that, and has it.
