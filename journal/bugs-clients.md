# Bugs in the ways in

| Found by | What was wrong | Now |
|---|---|---|
| The browser test | Escape cancelled nothing while the editor had the focus: CodeMirror marks that key as handled even when it does nothing with it. | The page takes the key first. |
| The metrics test | The query metrics lacked the `ballpark_` prefix that the others had. | The registry has the prefix. |
| A screenshot | Estimates list the largest groups first, but the exact answer came in hash order, so the table being watched was shuffled at the last moment. | Without ORDER BY, both are largest first. |
| Reading the retry loop | CREATE and DROP are never sent twice, so with one coordinator of several down they failed whenever the client happened to pick it. | The client first finds one that answers. |
| Running CREATE TABLE by hand | It returns a row that says what it did, but PostgreSQL drivers had been told to expect none. | Those protocols send only its tag. |
