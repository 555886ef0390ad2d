# Grants, sign-in and the history of queries

**Grants** are checked on the names that a statement is written with. Checking the plan's inputs would see through views,
and a view could then never share a part of a closed table. Hiding closed tables from the planner would do the same, and
would say "no such table" where a refusal should say how to get access. A cheap search of the raw text comes first, so most
queries are not parsed twice. It is not a search of tokens, since the two grammars that may parse a statement disagree on comments.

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
