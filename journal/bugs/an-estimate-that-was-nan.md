# An estimate that was NaN could not be shown

CA41. Found by a model tester of the clients.

**How it showed.** Printing a MAX of NaN in Python raised `ValueError`.

**Cause.** Its digits go by the logarithm of its value.

**Fix.** A value or a bound that is not finite is shown as unbounded.

**Test.** `test_CA41_*` in `tests/defects/test_containers.py`.

**Cost.** Nothing on a hot path.
