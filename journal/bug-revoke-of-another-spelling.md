# A REVOKE of another spelling said "done" and closed nothing

**How it showed.** So it went with `FROM "PUBLIC"`, with `FROM "user:ada"` after a grant to `ada` and the other way round, and with `FROM ALL` if a comment had `"all"` in it.

**Cause.** Grantees are compared as text.

**Fix.** It is refused if it takes nothing from somebody whom it names, and leaves a grant to the same name in other case or with another prefix.

**Test.** `test_a_revoke_of_another_spelling_*` in `tests/defects/test_sharing.py`.

**Cost.** None. Somebody who was granted a table under two spellings keeps it until both are revoked.

**Who tried to break it.** Nobody yet.
