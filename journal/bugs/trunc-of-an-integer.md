# `trunc` of an integer lost its last digits

**How it showed.** `trunc(9007199254740993)` was 9007199254740992. And `trunc(price, -1)` or `trunc(price, 2::INT)` kept its zeros as text.

**Found by.** The engineer who tried to break [an earlier fix](small-slips-of-functions.md).

**Cause.** DataFusion goes by way of a double. [The places](small-slips-of-functions.md) were followed only if they were a bare number, and not negative.

**Fix.** An integer is cut as a decimal, and keeps its type. The places may be negative, cast, or a sum of constants.

**Test.** `test_trunc_keeps_every_digit_of_an_integer` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, cut integers of each width, and sums, to places that are negative, huge, NULL or computed,
also in an UPDATE. None was wrong.
