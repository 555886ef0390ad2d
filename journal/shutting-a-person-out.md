# Shutting a person out

W31 and W33. Somebody whom the provider had disabled stayed signed in for 12 hours, and their views lent for 30 days. The advice was two steps, a `max_queries` of 0 and
dropping each view, and the second could not be undone.

## A refused refresh

A provider answers `invalid_grant` alike for a user who is disabled and for one who has logged out, so [it had been ignored](bugs/rights-that-were-judged-too-early.md).
But the two can be told apart by asking them to sign in again, which only the second can do. These were weighed, and the last two were built:

| What a refusal ends | |
|---|---|
| All the user's sessions, by a numbered loss as for groups | Some providers void the last refresh token at each sign-in. With two coordinators, each new sign-in would be ended by the other's refusal. And a provider that expires its tokens nightly would add a mark a day for good, each of which every request hashes. |
| Their sessions and their views' groups | At first rejected: where a provider expires its tokens nightly, a view that lends by a group stops until its author comes to work. But otherwise a disabled loader's views lend for 30 days, so that price is now paid. A grant to the author's name, or an admin's view, does not stop. A later sign-in at another coordinator may have caused the refusal, so each renewal that succeeds gives the groups back. |
| The sessions of that sign-in and of earlier ones at that coordinator | Chosen. A session has a random id, which the coordinator puts among the revoked tokens, and takes out an hour after the session has expired. |

Only a refusal by the token endpoint counts. Any other failure, such as a reply with no ID token, used to end the asking, and so would have hidden a later refusal. The asking now goes on.

**What is left.** With no refresh token nothing can be asked. One is kept only in memory, since it is a credential and the catalog is mirrored on every worker, so a restart ends the asking.
A coordinator that restarts also never takes its revoked ids out again, which costs some 50 bytes each.

## The statement

`ALTER USER name NOLOGIN` and `LOGIN` are PostgreSQL's words. They use the check that a `max_queries` of 0 already had at every way in, in each running query and at each commit.

| Where to keep it | |
|---|---|
| As a `max_queries` of 0 | It changes no encoding. But `LOGIN` would lose the user's real limit, a limit under another spelling of their name would outrank it, and a 0 for `ALL` would stop every loader's view. |
| As a mark among the revocations | It could not be listed, and a restore would let everybody back in. |
| As one more `Setting`, after the others | Chosen. Every stored catalog and backup reads as before, and listing, backup and restore come with it. An earlier build cannot read a catalog in which it has been used. |

Each `NOLOGIN` also leaves a numbered mark, and a session has the number that it began at. So the session on a stolen laptop does not come back with `LOGIN`.

A view asks whether its author is out each time that it lends. One caller must not ask that: the rule that keeps a loader from filling a table by which a view filters.
Otherwise they could widen the view while its author is out, and read the rows once the author is back. An admin's view has no recorded author, and is left alone.

**Tests.** tests/defects/test_shutting_out.py, the `nologin` cases of test_large_answers_and_rights.py and test_shared_revocations.py, and tests/clients/test_strict_provider.py.
The `view` case of `test_W31_W33` there asked that the view stop within 20 queries of the refusal, and now asks that it has stopped once the author's session has, and shares again after a sign-in.
The `nologin` case asked that a view go on lending by a group after a refusal, which is the leak. Its author now has a grant by name.
