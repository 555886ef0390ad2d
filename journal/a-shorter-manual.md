# A shorter manual

## The problem

`docs/` had 56,000 words, and a review of the design outlined a manual of about 19,000. Length was not the only fault. Pages recited timers before a reader knew
which mechanism mattered, five pages described joins and layouts that need no action, and much was in table cells that had lost their subjects.

## The options

| Option | Words in `docs/` | Verdict |
|---|---|---|
| Keep every page, and mend the sentences | More than 56,000, since the old text was already compressed | It would be clearer, and no easier to find anything in. |
| Cut to the outline | About 19,000, by the review's estimate | It has no room for the refused SQL, the rules of files, or the known bugs. Those are limits that users meet, and are stated nowhere else. It was not written. |
| Keep what a user or an operator acts on, and move the mechanisms here | About 31,000 | Chosen. |

## What went where

| Change | Words saved, about |
|---|---|
| Joins, side files and projections became one page. Nested and exact-only queries became a section of the estimator and of the SQL reference. | 7,500 |
| Loading became a guide, a reference for files, and a page on changes. | 2,800 |
| The SQL reference has its refusals by topic, and its sizes in a table. | 2,700 |
| The architecture has the two walks as numbered steps, and defines each word where it is first used. | 2,600 |
| Clients, HTTP and access lost their rarest cases. | 4,000 |
| How each promise is seen from outside moved [beside the judge](../tests/faults/judge/README.md). | 1,000 |
| The other pages | 4,700 |

Thresholds and mechanisms were moved word for word, to sections called *The rules in force* in the entries of their designs. So about 12,000 of those words left the
manual but not the repository. The cost is that no one is bound to keep those sections current: the constants in the code decide.

The outline was missed by over half. What is left above it is mostly reference: the known issues, the limits, the results, the formats of files and the refused SQL.
Paths, functions and flags were checked against the code and `--help` by a script. The two walks were traced through the code by their writer, and have had no fresh reader.
