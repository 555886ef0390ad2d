# Grants, sign-in and the history of queries

**Grants** were first checked on the names in a statement's text, so that a view could share a part of a closed table. But the text
that was checked was not always [the text that was planned](bugs/s01-grants-checked-on-text.md). They are checked where the planner
resolves a name, which knows whether the name is the reader's own or a view's.

**Sign-in** ends in a token of our own. Accepting the provider's ID tokens everywhere would have put its keys, and so the network,
into the check of every statement, and such tokens last for minutes, where psql needs a day. The price is that a session
outlives a change at the provider.

**The history** is about 400,000 rows a day at the brief's load.

| | |
|---|---|
| In each coordinator's memory, gathered when asked | No audit log: it is bounded, and a restart loses it. |
| In the catalog | A consensus write for every query, and every coordinator holds all of it. |
| A load for each query | It costs more than the query. |
| A file on each coordinator, loaded into a table now and then | Chosen. The table has copies, backups, SQL and estimates for nothing. |

Loading on demand, as well as every ten minutes, keeps it fresh without a trickle of small loads.
