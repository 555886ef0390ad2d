# H01 = S27, S28: one deep statement aborted a node

**How it showed.** `SELECT 1 + 1 + ..` overflowed the stack of each coordinator that the client tried. So did chains of INTERVAL
and `[]`, a wide tuple, and on workers the filter of an import (S28).

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Rewrites copied expressions before their depth had been checked, and the parser does not count some of its own levels.
A list with a NULL became a chain of ORs as long as itself.

**Fix.** `as_written` measures the text, then its tokens, then the tree, before anything else has it (`sql/limits.rs`). The
PostgreSQL catalog and the command line parse through it too. Only short lists become ORs. Threads that plan, or that decode or
run plans, have stacks of 32 MiB.

**Test.** `test_H01` in `tests/defects/test_liveness.py`, `test_S27` and `test_S28` in `test_security.py`, and
`test_the_deepest_statements_are_answered_or_refused` in `test_types.py`.

**Cost.** Address space for the stacks. A statement may have 200,000 values, and 2,500 columns, keys or arguments in one list.

**Who tried to break it.** A second engineer, who did not write it, sent 286 long or deep statements to an optimised build, and 11 expressions through 18 kinds of
statement over HTTP, PostgreSQL and Flight SQL. No node died.
