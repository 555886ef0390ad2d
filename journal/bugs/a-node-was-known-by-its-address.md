# OA01, OA06, OA17: a node was known by its address

**How it showed.** A replacement with another name answered for the lost node at its address. Nobody led upkeep, `status` showed the lost one as up, and it was put back into the replica set.
A `DELETE` went on asking the address that a worker had left.

**Found by.** A model tester of the operator's tools.

**Cause.** The questions named nobody, and a correction kept the addresses of its first snapshot.

**Fix.** The question to a leader has its name. `status` and the choice of a new witness ask who is there (`cluster/health`). Each attempt at a count or a build finds its holders afresh.

**Test.** tests/defects/test_replacements.py.

**Cost.** A build's order is copied for each attempt.
