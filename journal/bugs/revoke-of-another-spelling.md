# A REVOKE of another spelling said "done" and closed nothing

**How it showed.** So it went with `FROM "PUBLIC"`, with `FROM "user:ada"` after a grant to `ada` and the other way round, and with `FROM ALL` if a comment had `"all"` in it.

**Found by.** The engineer who tried to break [an earlier fix](revoke-from-all.md).

**Cause.** Grantees are compared as text.

**Fix.** It is refused if it takes nothing from somebody whom it names, and leaves a grant to the same name in other case or with another prefix.

**Test.** `test_a_revoke_of_another_spelling_*` in `tests/defects/test_sharing.py`.

**Cost.** None. Somebody who was granted a table under two spellings keeps it until both are revoked.

**Who tried to break it.** A third engineer, who did not write it, tried other cases of the prefix, the user and the table, `"group:public"`, and grants under both spellings. [A prefix in capitals](names-spelt-otherwise.md) broke it, and is fixed. Of two grants under both spellings, a REVOKE takes only the one that it names.
