# One way to commit a user's change

`write` committed in 16 places. Each had to remember five rules, and the testers found one forgotten for nearly every rule: [a replacement had no id](bugs/a-statement-ignored-its-id.md),
[an upsert no guard for an unanswered offer](bugs/a-change-that-landed-was-refused.md), and [a load no check of rights at its landing](bugs/a-waiting-load-outlived-its-token.md).

`write/commit` now has them all. A caller says who writes, and gives the change and its own rule. It gets back a `Landed`, which it must acknowledge.

| Option | Verdict |
|---|---|
| One `Metastore::commit` that also waits for the replicas | It knows no writer, cancel or file. And a writer must end its claims between landing and waiting, or each of a hot row's writers would wait for the last one's mirrors. |
| One call with a callback for that moment | The callers' claims borrow what the call does. A value that cannot be ignored says the same more plainly. |
| The statement's id in a task-local, as its user is | The entry that reserves a table's id would have been taken for the statement's own. It travels with the `Caller`. |

A change with no rows still gives up on missing replicas after 1 s, and one with rows after 20 s.

What the cluster writes for itself does not go this way: a retention's count, a claim, a reserved id, a stashed file of the history, and sign-ins.
