# OB02, OB07, OB08, OB11: an operator's slips cost a backup, a view or a worker's copies

**Found by.** A model tester of the operator's tools.

| | How it showed, and why | Fix |
|---|---|---|
| OB02 | After a backup had filled its disk, none fitted again. What it had fetched was removed only after a success. | Files of neither the last backup nor this one go first. |
| OB07 | A worker that was started on a backup's folder passed for a new one, and the sweep emptied it. | No node starts on a folder with `backup.json`. |
| OB08 | The backup's own `statement_timeout` stopped a `CREATE VIEW`, and the view was taken for a broken one. | Time limits are restored last. A timeout, a cancel or a want of memory fails the restore, which can be run again. |
| OB11 | A new worker with a running one's name struck out that one's copies. | It is refused while the other answers with its disk. One that is paused or cut off is still replaced, and must be restarted to come back. |

**Tests.** `test_what_a_failed_backup_*`, `test_no_worker_starts_*` and `test_the_time_limits_*` in tests/defects/test_backups.py, and `test_a_new_worker_does_not_put_out_*` in test_replacements.py.

**Cost.** A worker that replaces a lost one at another address waits until that is known to be silent: under a second.
