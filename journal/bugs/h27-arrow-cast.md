# H27: a cast to an Arrow type took gigabytes

**How it showed.** `arrow_cast(.., 'FixedSizeBinary(2000000000)')` took a worker far past its memory.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion's own functions let a query name any Arrow type.

**Fix.** No function whose name begins with `arrow_` may be written. Rewrites still use one, with types of their own choosing.

**Test.** `test_H27` in `tests/defects/test_liveness.py`, and `test_the_deepest_statements_are_answered_or_refused` in
`test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried other spellings of the call, and casts to arrays of a fixed size. One of those [aborted a coordinator](copies-of-what-is-named.md) by way of `pg_catalog`, and is fixed.
