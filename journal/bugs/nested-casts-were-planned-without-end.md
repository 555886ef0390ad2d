# Nested casts were planned without end

**How it showed.** 22 nested `(x::BOOLEAN IS TRUE)::INT`, in 500 bytes of SQL, kept a coordinator's core busy long after the client had left. Each cast doubled the time.

**Found by.** The search for [expressions that are copied](copies-that-the-optimizer-makes.md).

**Cause.** To know whether a cast can be NULL, DataFusion asks its operand, and asks again if that cannot be. Nothing can interrupt it.

**Fix.** After six casts, the operand is put in a call that does nothing (`sql/simplify.rs`). A call has its answer stored.

**Test.** `test_casts_nested_over_what_cannot_be_null_*` in `tests/defects/test_types.py`.

**Cost.** None that was seen. Nothing is known of the range of a value under so many casts.

**Who tried to break it.** A tester who did not write it put eight to ten nested casts in a sum, a key, a filter, a join and a `LIMIT`, and had DuckDB's answers.
