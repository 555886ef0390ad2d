# CREATE TABLE IF NOT EXISTS .. AS failed at its commit beside its twin

**Found by.** A model tester of transactions.

**How it showed.** The `COMMIT` failed with 42P07 if another client had made the table meanwhile.

**Cause.** Only a plain CREATE TABLE IF NOT EXISTS yielded to a table with the same columns.

**Fix.** This one does too, without its own rows, as if it had come second. It still fails if those rows have since been corrected or copied on.

**Test.** `*_yields_to_one_that_came_first` in tests/defects/test_one_sick_machine.py.

**Cost.** None.
