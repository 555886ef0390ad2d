# CH04: a change outlived its writer's token

**Found by.** A model tester of the clients. Only one line of its description was kept: a running `DELETE`, `UPDATE` or `DROP COLUMN` commits after its token is revoked.

**Cause.** A statement's rights were checked when it was planned. Only loads and transactions looked again, and they did so before they waited for their workers, not after.
Reading every way to a commit showed more of the kind:

| Change | What was missed |
|---|---|
| A correction, `ADD COLUMN`, an undo | Any loss of rights while it ran |
| A load that replaces rows or adds columns | Any loss while the table was rewritten, and the loss of the `admin` role at any time after its request |
| A load, a `COMMIT` | A loss while its copies were confirmed, which can wait for a worker |
| A `DELETE`, `DROP` or `GRANT` that waits for its batch's Sync | The loss of the `admin` role before the Sync, where only the token was checked |

**Fix.** What a change takes is worked out from the change itself, in `access/right.rs`, and is asked for both when it is planned and after its last wait, in each attempt.
The token is judged anew then. Comparing the role with the one at the statement's start would not do, since a Sync is authenticated by itself.

A load that had been handed to the catalog was not called back, which was [mended later](a-waiting-load-outlived-its-token.md).

**Test.** tests/defects/test_rights_at_commit.py.

**Cost.** One more look at the token for each commit.
