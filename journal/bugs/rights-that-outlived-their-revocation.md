# Rights that outlived their revocation

PC02 and CB09, found by model testers of rights and of the clients. W31, W33 and CA23 are what [an earlier fix](rights-of-an-old-moment.md) left.

| How it showed | Cause | Fix |
|---|---|---|
| Sessions that a change of flags had ended worked again once it was put back | Their key came of the flags alone | The catalog counts the changes, and a session names the count |
| A session kept a group that a later sign-in lacked | Nothing remembered a sign-in | The catalog has each user's last, and a session with more ends. Narrowing it lifted a group's limit (PE11). |
| The view of somebody who had left the company lent for ever | They never sign in again | Their groups lapse after 30 days, by a clock that most workers share |
| A token that was deleted on one machine worked on the others | Each reads its own file | A coordinator tells the catalog of lines that its file loses, and regains. Regaining undoes it for all, since another may have been retired (PE08). |
| Deleting an author's token opened their restored or upgraded view | No token meant "not issued here yet" | The view records that its author has had one |
| A query that Flight SQL refused to describe had no address | Only running it took one | Every call does |

**What is left.** The provider speaks only at a sign-in. To ask it later takes a refresh token for each user, kept in a catalog that workers mirror, which is a worse leak.
A line that is deleted while its coordinator is down is not noticed. Nor is a token that is issued and deleted within a second, nor a change of flags that no coordinator got to record.

**Test.** tests/defects/test_revocations.py, and `test_PC02_*` in test_present_rights.py.

**Cost.** The catalog's format is 17. A user's first sign-in of a day is a change of the catalog. Each request signs its token's hash, or each group of its session, once.
