# S41: a link swapped the console's user

**How it showed.** A link with someone else's `#token=` replaced the session without asking.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The console believed whatever its address held.

**Fix.** It asks first, unless nobody is signed in or this tab has just been to the provider. Only then does it believe a
`#refusal=`.

**Test.** `test_S41_*` in `tests/defects/test_security.py`. `test_queries_are_saved_for_oneself_or_a_team` swaps users by
such a link, and so forgets the last one first.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, followed links with an empty token, a refusal and SQL, both in an open console and into a fresh page. The user stayed, and no DROP ran.
