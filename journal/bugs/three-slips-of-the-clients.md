# Surplus parameters, a proxy in JSON, and an export that was not done

CB24, CB23, CB20. Found by a model tester of the clients.

**How it showed.** Flight SQL ignored values beyond the last `$n`, so `NOT IN ($1)` deleted too much. Python raised `KeyError` at a proxy's 502 in JSON. An export that broke off was `done` in the history.

**Cause.** Nothing compared the counts. Any JSON was taken for a coordinator's. The row was written before the first byte was read.

**Fix.** Surplus values are refused. A reply that is no refusal of ours counts as unreachable. The row is written when the file ends.

**Test.** `test_unmeant_changes.py`, `test_containers.py` and `test_present_rights.py`, in `tests/defects`.

**Cost.** Nothing on a hot path.
