# A failed transaction was committed

**Problem (V02).** An error after `BEGIN` changed no state. `psql -1 -f` sends `COMMIT` after an error, and counts on it to roll
back. So a copy of a table stayed, with the rows that a failed `DELETE` was to remove.

**Fix.** The transaction fails as PostgreSQL's does: the status is `E`, statements get `25P02`, `COMMIT` rolls back, and
`ROLLBACK TO` recovers. Failing only a transaction that had already changed something would have spared programs that read on
after an error. But a script whose first statement fails, such as a refused `SET ROLE`, would then run and commit the rest.

**Savepoints (N19).** Names were put in lower case even in quotes, so `"A"` and `a` were one. A quoted name keeps its case.
`ROLLBACK TO` an unknown savepoint gave only a notice, and left the settings as they were. It is an error. The read-only
mode is a local setting, so a savepoint restores that too.
