# S19: a group with a user's name got that user's role

**How it showed.** A member of a group called ada@example.com had ada's role and grants.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Users and groups shared one set of names.

**Fix.** A name with an `@` is only a user's, and an `email` without one is refused. `user:` and `group:` say which is meant,
in grants, settings and `--oidc-role`. There, a bare word is only a group's.

A provider's group that has the name of a token's user is left out of the session, unless it is known as a group too.

**Test.** `test_S19_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** A group whose name has an `@` must be written `group:NAME`, and in `--oidc-role` a user whose name has none
`user:NAME`. Until then they get nothing.

**Who tried to break it.** A second engineer, who did not write it, signed in with groups that are named with `user:` and `group:`, and got no role. The [other direction](s19-user-named-as-group.md) was open, and is fixed.
