# Three small slips of functions

**How it showed.** `trunc(decimal, 3)` kept its zeros as text. STRING_AGG failed with a key twice in its ORDER BY. A pattern
that does not compile was an internal error under `~`.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Each is DataFusion's own behaviour.

**Fix.** The result of `trunc` has the places that it was cut to, a repeated key is dropped, and the pattern is the user's error.

**Test.** `test_numbers_are_duckdbs` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, found [the same slip, and a worse one, in `trunc`](trunc-of-an-integer.md).
Keys that are repeated in other ways were right.
