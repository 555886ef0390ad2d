# RD10: a batch was held back by its own claim

**Found by.** A model tester of the core.

**How it showed.** `INSERT ..; UPDATE ..` beside eight steady inserters took minutes, and stopped the table's other changes meanwhile.

**Cause.** A correction that has lost four races claims its table. Each part of a transaction was judged alone, so the batch's own load waited out the claim, and then raced all who had waited with it.

**Fix.** A transaction is judged as a whole. Of several claims on its tables the one that ends last decides, so two batches do not wait for each other either.
A correction that fails or finds nothing gives its claim up.

**Test.** tests/defects/test_overtaken.py, `RD10`.

**Cost.** One entry for a claim that is given up.
