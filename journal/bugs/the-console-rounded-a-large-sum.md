# The console rounded a large sum of integers

**How it showed.** An exact sum of 1300000000000091 was shown as `1.3e+15`.

**Found by.** A tester of the clients.

**Cause.** Such a sum is a `DECIMAL(38, 0)`, and is sent as a number while JSON can hold it. The grid took any number whose type was not an integer's for a double.

**Fix.** It takes no decimal for one.

**Test.** `test_the_console_shows_every_digit_of_a_sum_of_integers` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, read the change and ran its test, and tried no other value.
