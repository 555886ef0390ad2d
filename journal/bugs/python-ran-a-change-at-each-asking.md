# Python ran a change at each asking

Found by a model that tried the product as a new user.

**How it showed.** `rise = client.query("UPDATE ..")` was asked for its result twice, and a rise of 10% became one of 21%.

**Cause.** A `Query` is a request, and was sent whenever it was iterated.

**Fix.** A change keeps its result. It is sent again only if it is known to have changed nothing. If its end was not seen, asking again raises `outcome_unknown`.

**Test.** `tests/defects/test_clauses.py`.

**Cost.** A program that repeats a change on purpose must call `client.query` each time.

**Two regressions (KF04, KF05).** A model tester of the fix found that a query behind a nested comment was taken for a change, and kept its first answer, and that a change whose connection was refused counted as sent. Both are mended.
