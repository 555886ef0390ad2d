# The console rounded stored floats

A lead of a model tester of the console.

**How it showed.** The `FLOAT` 0.1 read 0.1000000015, and the `DOUBLE` 123456789.123456 read 123,456,789.12, so two keys could look alike.

**Cause.** Every float had the ten digits on which two exact sums agree.

**Fix.** Only a `DOUBLE` that was estimated has. Any other has the fewest digits that tell it from its neighbours in its own type.

**Test.** `test_a_listed_float_*` in `tests/clients/test_console_claims.py`.

**Cost.** A mean of an exact-only query shows up to 17 digits.
