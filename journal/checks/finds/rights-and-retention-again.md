# Retention, history, backups and rights

Tests: `test_PE..` in test_t-rights.py. Days are counted from 2020-01-01. Causes name functions of the change.

## PE01 (loss, REGRESSION): one row of 1970 in a young table lets one stray row expire all the real ones
Load day 0 and one row of 1970-01-01; retention 90 days; load days 7 to 29 and one row of day 700. Only the stray is left, with no jump shown. The last release held it.
Also with a week of real days and 8 scattered old rows (regression); with the retention set last, and after one confirmed jump of a one-day table (both as in the last release).
Promise: loading.md, "A jump of the newest day". Cause: correct/jumps.rs. `usual_gap` takes a lone gap as usual (`saturating_sub(2)`), `through` puts the strays into `earlier`, and `follow` computes `longest` once, so the daily gaps that it walks over never lower it.

## PE02 (other, REGRESSION): a table with two adjacent days in each month is held for ever
Days 0, 1, 30, 31, ... 331; retention 180 days: held at day 181, and later loads do not free it. Cause: jumps.rs `usual_gap`: the median is 1, so a gap that has recurred six times is no precedent.

## PE03 (loss; in the last release the rows came back and expired again): undoing a confirmed stray confirms an earlier one
Days 0 to 29, retention 29 days, strays of days 100 and 200 in two loads. Confirm 200 and undo its load: only day 100 is left. With one stray, all come back.
Cause: retention.rs `recounted` counts from the last day with rows, across a held gap; and undo.rs leaves the reckoning at 200, from where `moved_to(newest)` goes back to 100 unchecked.

## PE04 (wrong answer, no regression): an undo brings back rows that would have expired anyway
Retention 29 days; load day 30, then days 31 to 59; undo day 30. Days 0 to 29 are back until the next pass, or for good if the retention was ended. The same with a duplicate load.
Undoing an unrelated day also takes back an admin's later `newest_day`: the expired rows return and are held. Cause: retention.rs `led_on_from` asks only if the load has a day in between, not if the others bridge the gap without it.

## PE05 (other, no regression): a restore forgets a table's pace
A monthly table kept for 20 days, or a weekday table kept for 2, is held at its next load after a restore. Cause: the backup has `newest_day` and not `earlier`.

## PE06 (leak, the fix falls short): a view still lends at the other coordinators after its author's token is revoked in one file
The token gets 401 everywhere, but readers of the view get the closed rows. Cause: gateway.rs `caller` builds the `Directory` from `tokens.users()`, which ignores `is_revoked_elsewhere`.
Taking a group off the line in one file is not shared either (no test).

## PE07 (leak, the fix falls short): a revocation is not shared if its coordinator is restarted for it
Delete the line while the coordinator is down, or restart it within a second or two of the edit. The others serve the token for good. Cause: revocations.rs `Seen` is only in memory.

## PE08 (other, REGRESSION): a token that is put back stays refused for good if a coordinator was lost or retired meanwhile
One shared file. Take a line out for 4 s, retire a coordinator, put the line back: 401, also after a restart. Cause: people.rs `is_revoked_elsewhere` counts coordinators that no longer exist.

## PE09 (loss of history rows, the fix falls short): copies are not made again
(a) A coordinator crashes within a second of some queries and starts again. Its file is sealed, and only the open one is ever copied. Losing its disk up to ten minutes later loses them.
(b) An idle coordinator's two keepers get new disks one after another, 8 s apart; then it does. All its rows are gone. Cause: history/copies.rs `copy_history` runs only after a write, and only for the open file.

## PE10 (wrong answer, new code): an exact answer from query_history lacks rows with no notice
After a coordinator's disk is lost, the keepers stall for 0.5 s. The count is 0, and later 5. Cause: copies.rs `history_copies` drops a worker that is silent or takes 250 ms, and `gather_history` still says that all is in.

## PE11 (leak, REGRESSION): a refused sign-in frees a session that was shut out
Eve's session has `contractors`, whose `max_queries` is 0. She is moved to `suspended`, also 0, and her new sign-in is refused. Her old session then reads the closed table again.
Cause: people.rs `drop_former_groups` takes away the group that limits, and adds none. Likewise an old session goes on after a sign-in that is refused for a new group.

## PE12 (loss, REGRESSION): after a restore, one confirmed day becomes the table's pace, and a stray row empties a full daily table
Restore 100 days, load 300 more, set `newest_day` to the last before a pass sees them. One row 500 days later expires every other row. Without the restore it is held.
It also shows after an upgrade, in a table whose `newest_day` was set (as a restore does) and then confirmed once under the last release. Cause: as PE01 and PE05: `earlier` has one day, so `usual_gap` is that one gap, and the table's own days are not looked at.

## PE13 (leak, the fix falls short): a coordinator that was paused serves a session's former groups
Pause one, sign in at the other without `hr`, then ask the paused one and resume it: 12 of 12 got the closed rows, with either catalog. After a REVOKE, 0 of 12.
Cause: oidc.rs `session` reads `catalog.known()` before the query fetches the latest snapshot. `is_revoked_elsewhere` does the same, and a revoked token is served so too.
Nor does a running query end when its session loses the group, or its role; after a REVOKE it does (no test).

## PE14 (wrong answer, new code): the rows of a dropped query_history come back
A keeper is down while the rows are loaded. DROP TABLE, start the worker: all are in the new table. Cause: history/mod.rs `load_history_lines` goes by receipts, which go with the table.

## PE15 (other, REGRESSION): each start of a coordinator with no sign-in flags signs everybody out at the others
The manual asks for the same flags everywhere, so this is minor. Cause: people.rs `record_terms(None)` counts as a change. The upgrade itself signs everybody out too.

## PE16 (other, REGRESSION): one coordinator's tokens file is lost, a token is issued there, and everybody is locked out everywhere
The admin too, until the old file is put back. Cause: revocations.rs spares only a file that is wholly empty.

## What held
- History: 3,294 queries through 25 kills, lost disks, stops and retirements. No row was doubled, and only those of the last second before a lost disk were missing.
- Backups: a `cp -a` copy is refused, a `mv` is not. A record of 18 MB is restored, also when broken off before or after its last step; it stays closed, and `sync` then adds nothing.
  But a copy still replaces a backup that the last release's command made, and a broken-off restore leaves its staging table if the backup is renewed before the next.
- A lost group: HTTP, PostgreSQL (prepared, repeatable read), Flight SQL, export, backup, status, resume, views. Flags put back. An empty, missing or broken tokens file.
  A cursor that was declared earlier still gives its rows, as it does after a REVOKE.
- An upgrade in place: grants, lending views, history, held jumps, the backup folder. Daily, weekday and monthly tables; held jumps through a restore.

## Not tried, and leads
The console in a browser; `--moved` itself; weekly tables; the 30 days after which an author's groups lapse; PC02's near routes; full disks; a catalog that is rolled back over a revocation.
Lead: two coordinators that load a retired one's copies of different lengths under one id may lose the longer one's tail.
