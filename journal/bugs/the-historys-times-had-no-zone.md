# A time from `DESCRIBE HISTORY` named another version outside UTC

**How it showed.** East of UTC, a `RESTORE` to a listed time silently took an older version.

**Found by.** Four model testers, each alone (JW17, JC05, JP06, JK05).

**Cause.** The list had plain timestamps in UTC, and a plain timestamp is read in the session's zone.

**Fix.** The column `made` is an instant.

**Test.** `JW17`, `JC05`, `JK05` and `JP06` in tests/defects.

**Cost.** Drivers outside UTC get a `TIMESTAMPTZ`.
