# Rights that were judged too early, or in one place only

Those with PE and OF were found by model testers of rights and of the operator's tools. The rest were their leads, and W31 and W33.

| How it showed | Cause | Fix |
|---|---|---|
| PE13: a coordinator that woke served an ended session, and a running query outlasted its group | A token was judged once, before the catalog was read | A caller carries its `Credential`. It is judged again if the snapshot says something new of people, and twice a second while a query runs. |
| PE06: a view lent elsewhere after its author's token was revoked in one file | Only the check of the token knew of revocations | Tokens and the directory come from one `InForce`. Groups and roles are shared like tokens. |
| PE07: an edit around a restart was not shared | What the file had had was only in memory | It is in the coordinator's folder too |
| OF05: an ended session came back with its group | Only the last sign-in was kept | Each loss is numbered and kept, and a session has the number that it began at |
| A limit or grant on a group missed a session of over 200 groups | The token had no room for it | The rest are found among the digests of the last sign-in |
| A failing UserInfo lifted a group's limit | Unknown groups counted as none | That is refused if any group has a stricter limit. A 429 fails the sign-in. |
| Two tabs that signed in at once both failed | One cookie | One for each sign-in |
| Renaming a closed table put it under an admin's view of an open one | Such a view lends whatever bears its names | The renaming is refused until the name is as closed |
| OF06, OF07: a table's export outlasted a REVOKE, and a load or a COMMIT its user's being shut out | They were judged at their start | Each piece of the file, and each commit, asks again |
| OF11: replacing every token revoked none elsewhere | It looked like a file that was lost | Only one with no admin is taken for that |
| OF12: sessions came back when sign-in was turned on again | No flags counted as no change | It is one, once no coordinator has a provider |
| OF13: the browser's history had the whole session | It came in the address | Its signature comes in a cookie, which the console removes |
| W31, W33: somebody who left a group kept it until they signed in again | The provider was asked only then | It is asked every five minutes with the refresh token, which stays in one coordinator's memory |

A model tester of these fixes had an old refresh token give a lost group back (PG05), an empty list of groups go unheeded (PG06), and a revoked group's limit lifted (PG07).
A renewal now only takes groups away, and a token whose narrowing would lift a limit is refused.

**What is left.** A provider answers `invalid_grant` alike for a disabled user and for one who has logged out of it or whose refresh token has expired. Taking that for a loss would end
good tokens and stop good views every night. ([Later](../shutting-a-person-out.md) the sessions were ended all the same.) A revocation that is made while its coordinator is down is not shared if that comes back with an empty disk.

**Test.** tests/defects/test_shared_revocations.py and tests/clients/test_strict_provider.py.

**Cost.** Two small allocations for each request, and one more signature for a session's. Each group that a user loses takes some 50 bytes of the catalog for good.
