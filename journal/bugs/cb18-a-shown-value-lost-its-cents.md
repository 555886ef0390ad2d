# A shown value lost its cents (CB18)

**Found by** a model tester of the clients. Python and the terminal wrote a certain `MAX` of 123456789.96 as `123,456,790 ± 0`.

**The cause.** Both rounded every double to ten digits.

**The fix** is the console's rule: a double that was typed or rounded keeps its digits, and any other at least its cents. A value at one end of its bounds is written as `≥ low ≤ high`. It costs nothing.

**The tests** are `tests/defects/test_digits_shown.py` and `digits_follow_the_bounds`.
