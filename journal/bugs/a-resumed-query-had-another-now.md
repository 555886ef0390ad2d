# A resumed query had another `now()`

**Problem (N04).** Each planning read the clock. A query of the last two minutes that was resumed six seconds later answered
another question, and its exact answer lay outside the intervals that it had shown. The same held without any failover,
whenever a query was planned again: for a projection, for the exact-only path, or cautiously after a bad value.

**Fix.** The resume token already had the time at which the query was first asked. All four ways to plan take it as an argument.
A second field for `now()` would have changed the token's format, and said the same.
