# The console repeated changes, lost saved queries, and hid an outage

| Problem | Cause | Fix |
|---|---|---|
| A double click on Run made a change twice, and one on a saved query's cross deleted two | Each click acted. The second hit whichever button had moved under it. | One listener drops a double click's second click on any button. Run is disabled while a change runs, and a held Ctrl+Enter runs once. |
| Ctrl+Enter ran the hidden editor | The shortcut was global. | Shortcuts belong to the Query page. |
| Saving replaced a query and unshared it | Nothing looked for the name. | It asks, and keeps the sharing unless the user chose another. |
| One user saw another's SQL | The browser had one history. A copied link stayed in the address, and the editor outlived an expired token. | Each user has a history. Sign out erases those and the address, and a change of user reloads the page. |
| The Cluster page stayed green | Its request had no time limit, and a paused process closes no connection. | A limit of 4 s. |
| A query lost its last estimate | After 60 s, an outage was treated like an error in the query. | The estimate stays, as *Interrupted*, and can carry on. |
| The operator's Cancel ignored clicks | The page was redrawn between the press and the release. | It is not redrawn while a button is pressed, and the reply is shown. |

Disabling Run is not enough by itself: a small `UPDATE` can end between the two clicks. A timer would have to guess the user's double-click interval, which the browser knows.
Keeping the Cancel buttons across redraws was not built, since a button would still move when a row above it ends.

Two tabs that save a new name at the same moment can still replace each other, since the check is the browser's.

**Test.** `tests/clients/test_console_safety.py`.
