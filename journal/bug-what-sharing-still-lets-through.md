# What sharing still lets through (open)

Each of the first five has a test in `tests/defects/test_sharing.py` that is expected to fail. None has had a fix tried.

- An address is believed if its provider sends no `email_verified`. Refusing it would shut out every user of a company's own directory,
  so a fix needs a flag.
- A bare word in a GRANT is both a user's name and a group's. Stored grants do not say which was meant.
- A loader widens an admin's view by loading into an open table that it filters by. Refusing that would stop loads into every table
  that a shared view joins.
- EXPLAIN of a view that only picks columns names its closed table.
- Workers and coordinators have one certificate, so its holder is believed about who is asking, and can list everybody's running SQL.
  A fix needs new credentials for every cluster.
- A view that was stored before views had authors counts as an admin's. Nothing that was stored tells the two apart, so there is
  no fix, and no test: an admin should read through `SHOW VIEWS` after upgrading.

**Who tried to break it.** Nobody yet.
